# B664: a takedown command that stood still put a killed one's change in force

**Found by** a model testing the operator's tools.

**How it showed**. A `takedown remove` was killed just as an `add` had seen it alive, and the `add` was then stopped for 8 s. `takedown list` still had the item after 7.5 s,
which the runbook called final. Then the `add` went on, and the item was served again.

**Cause**. Commands judged whether other commands were alive, and wrote the record afterwards, however long that had taken.

**Fix**. The log has [one writer and a queue](../one-writer.md). A killed command's change is shown as pending, takes effect in its turn, and never follows a later one.

**Test**. `test_removals_that_are_stopped_stay_in_sight_and_never_follow_a_later_takedown` fails on 0.5.0. `LogTest.ATicketThatIsHeldUpNeverFollowsALaterOne` has the write that is held up.

**Cost**. Interrupting a command no longer undoes it. Without a controller, a change does not come into force, where it only lacked its acknowledgement before.

**What failed**. The first fix looked again if the judgement was over 0.2 s old. That left a stall of the write itself, and caused B750.
