# B130: `upgrade next` listed nothing while old replicas remained

**Found by** a model testing the operator's tools.

**How it showed.** With one copy of each shard, or with a machine down, the documented steps ended with the upgrade half done, and nothing said so.

**Cause.** An empty list meant both "done" and "nothing can be spared now". With one copy nothing ever can, and a test demanded that.

**Fix.** With one copy, replicas are listed one at a time, each once every shard is ready again. In every other case `status` says what the upgrade waits for
(`upgrade_waits_for` in JSON). Before the first publish, all old nodes are listed.

**Test.** `Upgrade.WithOneCopyGoesAReplicaAtATime` and `Upgrade.SaysWhatItWaitsFor`. Both fail with the fix undone. The earlier rule lists nothing in the first.

**Cost.** None.
