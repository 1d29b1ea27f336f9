# B1624: a gateway that returned with an old disk and without etcd refused a canary's callers

**Found by** the same record as B1626.

**How it showed.** For the 7 s until it reached etcd, the gateway served the floor, and refused the canary's id as `min_generation`.

**Cause.** It knew of the canary from the store's marker, but its disk lacked the files. A node waits 12 s for a controller to give it a turn before it reads files from the store by itself.

**Decision.** That stays, and the manual now says so. The wait keeps a fleet that restarts from overrunning the store, and is the same for the floor. Refusing every request until the canary is loaded would help nobody.

**Test.** `test_a_gateway_that_returns_empty_and_without_etcd_fetches_the_canary` shows that the refusals end while etcd is still away.
