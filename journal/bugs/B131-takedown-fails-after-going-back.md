# B131: after going back to the controllers of 0.3.0, every takedown failed

**Found by** a model testing the operator's tools.

**How it showed**. The command said that the controller had not found the change, and blamed `--store`.

**Cause**. The leader's word on the list outlasts the leader, and one of 0.3.0 never renews it.

**Fix**. That word can fail a takedown only if the leader has a report of its own under its lease, as from 0.5.0. An older leader is given 2 s.

**Test**. `TakedownTest.ALeaderOfAnEarlierReleaseIsNotHeldToAnothersWord` failed before.

**Cost**. With a leader of 0.4.0 and no gateway running, a level copy of the store is not found out.
