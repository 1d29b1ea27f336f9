# B2650: a replica that was six hours behind dropped its additions while it caught up

**Found by** a model testing the core, from a warning in replicas' logs.

**How it showed.** All replicas were paused while 50 uploads were packed, and seven hours passed on the controllers' clock. On waking, they logged that the item log had been set back.
For half a second, answers lacked the ten additions that they had had before. Those answers gave their `position` truly, as 0, so `min_position` holds. Without the pause, none did.

**Cause.** The replica's last segment was in the midst of a pack, and had been deleted. A pack names only its two ends, so the replica cannot tell this from a store that was restored and then written further. It reads the log anew, and serves meanwhile.

**Not fixed.** Going on from within the pack would serve, after such a restore, items that the log no longer has. Keeping the old items until the new are read takes their memory twice.
A pack that lists its segments' digests would settle it, and is a change of format. None of these was built.

**Test.** `AddedShardsTest.AReaderThatPacksHaveOvertakenStillStartsOver` is expected to fail.

**Fixed in 0.8.0** by the log's [epoch](../store-identity.md#the-item-logs-epoch). Only `recover` begins one, so within it a reader goes on from the midst of a pack. The test is now `AddedShardsTest.AReaderThatPacksHaveOvertakenGoesOn`.
