# B1560: costly frames doubled a pass that was long already

**Found by** a model, with `bench/peak_faults.py`.

**How it showed.** At half of the peak, 5% of the largest requests made 1.1 to 2.7% of the others late, in three runs of five.

**Cause.** Costly frames had half of a replica until ordinary ones queued, and a pass with few queries hardly counts as queueing however long it is.

**Fix.** Their share also falls once a pass takes over 9 ms, to a ninth at 17. [costly-share](../costly-share.md) has the options.

**Test.** `ScanTurns.CostlyFramesGetLessAsPassesGrowLongThoughNothingQueues` fails without the fix.

**Cost.** On such replicas, 46% of the large requests were answered in place of 65%.
