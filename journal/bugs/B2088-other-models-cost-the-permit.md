# B2088: without etcd, reads for other models cost `default` its permit

**Found by** a model testing the store and etcd.

**How it showed.** With eight models and 0.6 s for each request to the store, every request was refused.

**Cause.** One thread read all fences in turn, and began no new round meanwhile.

**Fix.** Each model's fence is read on its own. A gateway without a permit waits a second for them, and a slower one runs on beside the next.

**Test.** `test_without_etcd_a_slow_store_serves_many_models`.

**Cost.** Up to seven short-lived threads in each round at the store.

**What failed.** At first every round waited that second. With 1.1 s for each request to the store, that still cost a tenth of the requests, as a model testing the fix found.
