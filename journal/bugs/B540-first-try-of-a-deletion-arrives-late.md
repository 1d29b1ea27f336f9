# B540: the first try of a retried deletion took a file that was published again

**Found by** a model testing the operator's tools.

**How it showed**. A proxy held a clean-up's DELETE for 22 s. The controller tried again after 10 s, succeeded, and removed its notice. The export was published again,
with no spare, and then the first DELETE arrived. The serving generation lacked a file for good.

**Cause**. [B18](B018-paused-clean-up.md)'s notice stays after a deletion that failed, but the S3 store hid a failed try behind a later success.

**Fix**. `Store::DeleteAndSettle` says whether every try was answered or throttled. If not, the clean-up goes on and leaves its notice.

**Test**. `S3Store.ADeletionIsNotSettledWhileAnEarlierTryMayArrive` and `Sweep.SoDoesADeletionWhoseFirstTryArrivesAfterItsSecond` fail without their parts of the fix.

**Cost**. After such a try, a publish of the very files that the clean-up named waits up to two minutes, and stores spares for 30 days. As in B18, a file that a late
deletion takes is missing until the next clean-up.

**What failed**. Failing every such `Delete` would be less code, but a store that drops a few replies would then never be cleaned.
