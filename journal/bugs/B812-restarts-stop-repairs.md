# B812: a rolling restart stopped repairs and drains

**Found by** a model that killed a shard's replicas during a rolling restart.

**How it showed.** Answers were partial for 190 s in place of 20, and a drain took 141 s in place of 1.

**Cause.** A return counted as a join, and no replica changed sets until the whole fleet had had a lull of up to 30 s.

**Fix.** A move depends only on its two sets. See [placement under churn](../placement-under-churn.md). In the same run, answers are now partial for 19 s.

**Test.** `FleetChurn` with `Restarts_LostSet` and `Restarts_Drain`.

**Cost.** Replicas that join slowly may cause moves that later ones would have made needless.
