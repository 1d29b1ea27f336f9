# B1580: an arm that was ramped up and back lost its first keys, fixed in part (open)

**Found by** the same record as B1480. It was never released.

**How it showed.** An arm that went from 10% to 50% and back to 10% had none of its first users. The only promise was that a larger share adds keys, and that held. But the users whom an experiment had measured longest changed sides.

**Cause.** An arm that shrank kept its lowest places. The second arm begins at the top, and grows downwards.

**Fix.** A route also stores in which order its places last changed hands, and who gave each. An arm gives up its newest, and they return to their giver if that grows. So an arm keeps its oldest keys, a change can be undone, and two arms are one line with a mark that moves.
The result depends only on the route's name and its changes, so two clusters that get the same commands agree.

| Option, none of them built | Why not |
|---|---|
| Each arm ranks the places by a hash | An arm that grows takes what the other likes least, which is not what it likes most. |
| Remember whole earlier layouts | It covers a return to 10%, and not one to 15%. |
| First return every place whose giver grows | An arm that began with keys of `default` and grew from a third arm would lose its first ones. |

**Tests.** Three in `lineup_test.cc`, the simulation of two models, and `test_each_arm_has_its_own_cutovers_and_keeps_its_keys`.

**Cost.** About 20 bytes in the record for each stretch that has moved. Requests look their place up as before.

**What remains.** If two arms are paused at 0% and resumed in another order, they may get each other's keys, as `default` gives up its newest.

**Still open.** `test_undoing_two_changes_of_a_route_gives_each_arm_its_users` shows what remains, and is expected to fail.
