# B811: under churn, replacements got no shards until nothing served

**Found by** a model that ran a fleet whose machines were replaced one by one.

**How it showed.** Three replicas grew to six, and then one was replaced every 3 s. After a minute all six were empty, and about 70% of requests were refused.

**Cause.** While the number of sets should change, placement waited for a lull in joins, and assigned nothing meanwhile. Churn has no lull.

**Fix.** The present sets are filled during the wait. Only growth prolongs it, for two minutes at most. See [placement under churn](../placement-under-churn.md).
The same run now leaves no replica empty, and all 1,183 answers were complete.

**Test.** `Placement.JoinersServeWhileTheSetsWaitForMoreAndThatWaitEnds`, and `FleetChurn` with `Doubled`, `NarrowerRows` and `WiderRows`.

**Cost.** Joiners start to fetch shards that they may lose a few seconds later.
