# B409: when etcd came back, the leader committed on the first statuses to return

**Found by** a model testing the core.

**How it showed.** A commit waited for a shard's second copy. After 10 s without etcd it went ahead, since that replica was not yet listed again.

**Cause.** All leases had ended, and a node that is not listed is not waited for.

**Fix.** Such an outage also ends the leader's term. For the first 6 s of a term a staged generation waits, if a node has a plan and no status. It also waits for 8 s
after etcd has gone back, when statuses may be old. Markers and acknowledgements do not wait.

**Test.** `OldViews.ANewLeaderGivesNodesThatHaveAPlanALeaseToReturn`, and the tester's script.

**Cost.** If the lead changes within an hour of a node's loss, a commit waits up to 6 s.
