# B536: an unrelated pair passed by luck over 256 dimensions

**Found by** a model testing the clients and connectors.

**How it showed**. The luckiest of 1,000 random turns of a real model of 384 dimensions scored 60%, and went live.

**Cause**. The test of [B361](B361-unrelated-pair-passes.md) was left out there, but luck goes by the few axes that matter.

**Fix**. It has no upper limit.

**Test**. `test_luck_is_ruled_out_in_many_dimensions_too`, which failed before.

**Cost**. Two decompositions of a matrix of the dimension's size, for a pair that scores under 75%. They were not timed for thousands of dimensions.

**What failed**. Nothing.
