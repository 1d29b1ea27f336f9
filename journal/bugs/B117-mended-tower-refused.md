# B117: the repair of a half-written tower was refused under both names

**Found by** a model testing `publish` with real models.

**How it showed**. A tower was held for its zeros and aborted. The whole tower with the same vectors was refused: under the old
name as another tower, and under a new one as a late item job.

**Cause**. Any earlier run with those vectors counted.

**Fix**. One that never served does not count if its manifest shows why: it was judged unfit, or had over twice the zeros in its
tower.

**Test**. `test_a_mended_tower_may_come_with_the_same_vectors`, which failed before.

**Cost**. None.

**What failed**. Exempting every run that never served would let a late job's vectors pass after a run that was only superseded,
or held for its cost.
