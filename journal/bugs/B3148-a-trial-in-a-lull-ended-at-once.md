# B3148: a model had no peak although it had made the cluster's, and went live without its trial

**Found by** `test_a_model_that_is_staged_in_a_lull_gets_its_trial`, in one of three runs of all cluster tests.

**How it showed.** The cluster had had over two requests a second, all for one model, and then none. That model's next generation was staged. Its trial should have waited up to 30 s for requests.
After 3.8 s the leader logged `tried generation 3 on 0 live requests`, and committed it.

**Cause.** A rate counts as a peak once 31 seconds of a minute have reached it. The cluster and each model counted those seconds apart, and a gateway times a model's second apart from its own.
So traffic that ended after about 31 s could give the cluster a peak and the model none. That was found by reading, and a unit test reproduces it. The failed run's stored peaks were not kept.

**Options.** A lull's trial could go by the cluster's peak. But then a model that has never had a request would wait 30 s at each publish, and the holds for cost would still see no peak.

**Fix.** A model's peak is now its share of the last minute's requests, times the cluster's sustained rate. The cluster test is unchanged.
