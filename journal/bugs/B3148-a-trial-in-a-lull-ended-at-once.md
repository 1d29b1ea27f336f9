# B3148: a model had no peak although it had made the cluster's, and went live without its trial

**Found by** `test_a_model_that_is_staged_in_a_lull_gets_its_trial`, in one of three runs of all cluster tests.

**How it showed.** The cluster had had over two requests a second, all for one model, and then none. That model's next generation was staged. Its trial should have waited up to 30 s for requests.
After 3.8 s the leader logged `tried generation 3 on 0 live requests`, and committed it.

**Cause.** A rate counts as a peak once 31 seconds of a minute have reached it. The cluster and each model counted those seconds apart, and a gateway times a model's second apart from its own.
So traffic that ended after about 31 s could give the cluster a peak and the model none. That was found by reading, and a unit test reproduces it. The failed run's stored peaks were not kept.

**Options.** A lull's trial could go by the cluster's peak. But then a model that has never had a request would wait 30 s at each publish, and the holds for cost would still see no peak.

**Fix.** A model's peak is now its share of the last minute's requests, times the cluster's sustained rate. The cluster test is unchanged.

## It came back

The same test failed in the same way with that fix in, on crowded cores. This time the logs were kept. The gateway had been asked to try the generation, which a leader does only if the model has traffic. So the missing peak was a real fault, but probably not the one that we had seen.

**Cause.** A gateway measured its whole rate and each model's over seconds that began at different heartbeats. A model could so show traffic for up to two seconds after `status` had shown none. The leader began the trial on that, and the gateway found no request in its 4 s.

**Fix.** All of a report's rates now end at one instant. `AModelsRateIsOfTheSameTimeAsTheWhole` fails without it, and the cluster test is still unchanged.

**What is left.** Traffic that really ends in the second before a trial still gives an empty one, as in [B342](B342-trial-misses-requests.md). Repeating that trial would take a change to the record, since a gateway tries a generation once.
