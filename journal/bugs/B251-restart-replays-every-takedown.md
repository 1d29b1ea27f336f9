# B251: a gateway that started replayed up to ten minutes of takedowns, one by one

**Found by** a model reading the code.

**How it showed**. Only the clean-up wrote checkpoints. After 1,000 changes a new node made 1,000 reads in a row, and refused meanwhile. Gateways also
read every version that was not in force again every 15 s.

**Cause**. The distance to the last checkpoint was bounded by time, not by versions.

**Fix**. Controllers write a checkpoint from memory every 64 versions, and one more for each 20,000 ids. Deleting is left to the clean-up, so that a
slow command still finds its entry. Gateways read only what is new to them.

**Test**. `TakedownKeeperTest.LeavesFewVersionsForANodeThatStartsToRead` failed before.

**Cost**. Under a stream, up to one checkpoint in 5 s.
