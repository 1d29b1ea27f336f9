# B2312: nobody stood in for the lost shard of a canary with another shard count

**Found by** a model testing the operator's tools.

**How it showed.** The canary's users got partial answers for about 40 s, until it retreated.

**Cause.** Only a layout that had a floor got stand-ins.

**Fix.** One that has a canary gets them too.

**Test.** `Placement.ALostShardOfACanaryWithAnotherShardCountGetsAStandIn`.

**Cost.** None.
