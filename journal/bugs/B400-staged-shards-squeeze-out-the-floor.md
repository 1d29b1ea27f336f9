# B400: a replica that loaded a staged generation first never loaded a serving shard

**Found by** a model testing the core.

**How it showed.** A generation waited because it did not fit. A replica restarted with one damaged serving file, or was given a lost replica's shard. Answers were
partial for as long as the generation stayed staged.

**Cause.** While the serving shard waited for an order, staged shards took its memory. The fix of [B310](B310-lost-tower-behind-staged.md) looked only at a gateway's copy.

**Fix.** Any node that lacks memory for its floor unloads the staged generation, if the floor fits without it. It does so again only once the number of copies that it lacks has changed.

**Test.** `KeeperTest.StagedShardsMakeWayForAServingOneThatComesLate`, which fails without the fix. The finder's two scripts pass.

**Cost.** The staged shards that still fit are loaded twice.
