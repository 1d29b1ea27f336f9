# B51: a controller that took over with an old view made every replica drop the serving generation

**Found by** a model that recorded clients' requests under faults.

**How it showed.** The standby was paused while an index with another shard count was published, and took over when it woke. About 200 requests
were refused while every copy was loaded again.

**Cause.** The leader read the plans afresh, but took the record and the statuses from a mirror of unknown age. It removed every layout that the old
record did not name, in a place that did not ask whether a copy could be spared. Replicas obeyed any higher version.

**Fix.** Two things, each of which is enough for this case.

- *One revision.* A controller watches one prefix, so the record, the statuses and the plans that it sees belong together. It writes a key of its own every
  second, and dates its view by when that comes back. A leader's jobs, the commit rule among them, act only on a view from within its term and the last
  4 s. A write of plans expects the term, the record, and a stamp that each such write replaces.
- *A drop is named.* A plan lists the ready copies that it takes, and the floor under which they could be spared. A replica that would lose any other
  ignores the assignment. The leader puts each copy that a status shows back into the plan, until the one rule lets it go. A layout goes only after the
  node has unloaded its generations.

**Test.** `test_a_controller_that_has_missed_a_reshard_takes_over_and_unloads_nothing`, which fails on 0.4.0, and
`Placement.ARecordFromBeforeAnotherShardCountTakesNothingFromTheServingOne`. `PlanWriterTest` covers the expectations.

**Cost.** Each controller writes about 50 bytes to etcd a second, and also watches the members. etcd has two new kinds of key, and a plan a new field, which
earlier releases ignore.

**What failed.** We only reasoned about these. Expecting that no status has changed would never succeed in a large fleet. Expecting the exact record would stop all
planning under a stream of takedowns, so a write is tried again at once if the record differs only in what plans do not depend on. A digest of the assignment
that a plan replaces would not do in place of the list: the leader would renew it on the next status, and the old decision would then take effect.
