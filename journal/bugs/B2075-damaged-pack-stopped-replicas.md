# B2075: a damaged pack stopped replicas that had all of it on disk

**Found by** a model testing the item log.

**How it showed.** Restarted replicas stayed unready, although their disks and the store had every segment of the pack.

**Cause.** A reader chose its objects by their names, and tried no others if one of them failed.

**Fix.** Every reader now looks for another way without that object, on its disk and in the store. The search also backs out of a pack that leads nowhere.

**Tests.** `APackAndItsSegmentsStandInForEachOther` and `item_loss_simulation_test.cc`.

**Cost.** None.
