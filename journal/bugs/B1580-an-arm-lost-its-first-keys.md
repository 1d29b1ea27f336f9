# B1580: an arm that was ramped up and back lost its first keys

**Found by** the same record as B1480. It was never released.

**How it showed.** An arm that went from 10% to 50% and back to 10% had none of its first users. The only promise was that a larger share adds keys, and that held. But the users whom an experiment had measured longest changed sides.

**Cause.** An arm that shrank kept its lowest places. The second arm begins at the top, and grows downwards.

**Fix.** A route also stores in which order its places last changed hands, and who gave each. An arm gives up its newest, and they return to their giver if that grows. So an arm keeps its oldest keys, a change can be undone, and two arms are one line with a mark that moves.
The result depends only on the route's name and its changes, so two clusters that get the same commands agree.

| Option, none of them built | Why not |
|---|---|
| Each arm ranks the places by a hash | An arm that grows takes what the other likes least, which is not what it likes most. |
| Only remember whole earlier layouts | It covers a return to 10%, and not one to 15%. |
| First return every place whose giver grows | An arm that began with keys of `default` and grew from a third arm would lose its first ones. |

**Tests.** Three in `lineup_test.cc`, the simulation of two models, and `test_each_arm_has_its_own_cutovers_and_keeps_its_keys`.

**Cost.** About 20 bytes in the record for each stretch that has moved. Requests look their place up as before.

**Undoing two changes** still swapped users, since a place remembers only its last giver. Two models, testing canaries and a record, found it.
A route now names the versions of the lineup that have it before its last change, and after the one last undone. The store keeps all versions. Setting those shares restores that route, with its own links, so undoing and redoing go to any depth.
Up to 16 changes can also be undone in one step, if only arms that shrink then lose keys.

We first meant to reuse the newest lineup with equal shares. That picks the wrong one if the same shares occur twice on the way.

`RouteKeys.AnyTwoChangesCanBeUndoneAndDoneAgain` tries all 216 runs over 6 sets of shares, and `SoCanLongerRuns` 16 runs of 8. `test_undoing_two_changes_of_a_route_gives_each_arm_its_users` fails without the fix.

It costs `route set` up to 17 readings of the store, twice. Changes made by 0.6.0 have no link, so only the last of them is sure to be undone exactly.

Each new unit test failed with the fix taken out.

Since 0.8.0 a route holds its own [versions](../route-versions.md), in place of these links.
