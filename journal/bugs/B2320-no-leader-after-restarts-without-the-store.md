# B2320: controllers that restarted while the store was away left a bad canary its users

**Found by** a model checking a record of requests.

**How it showed.** After 60 s there was no leader, and a canary that failed requests had all its keys.

**Cause.** A controller stood for election only once it had read the cluster's id from the store. The guard of canaries and placement need no store, but they need a leader.

**Fix.** A controller that cannot read the store joins if etcd shows that the last leader had the same `--store`, as a new node does. It is then like one that has run on through the outage.

**Test.** `test_controllers_that_restart_without_the_store_close_a_failing_canary`, which fails without the fix.

**Cost.** None that we know of.
