# B2088: without etcd, reads for other models cost `default` its permit

**Found by** a model testing the store and etcd.

**How it showed.** With eight models and 0.6 s for each request to the store, every request was refused.

**Cause.** One thread read all fences in turn, and began no new round meanwhile.

**Fix.** Each model's fence is read on its own. A round waits a second for them, and a slower one runs on beside the next.

**Test.** `test_without_etcd_a_slow_store_serves_many_models`.

**Cost.** Up to seven short-lived threads in each round at the store.
