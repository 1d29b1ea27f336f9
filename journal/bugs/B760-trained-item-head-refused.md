# B760: a trained scale or norm over fixed item vectors was refused at every retraining

**Found by** a model testing the fixes of `publish`.

**How it showed**. The item vectors were fixed content vectors under a trained LayerNorm or logit scale. A sound run was refused as holding the earlier run's vectors.

**Cause**. The fix of [B529](B529-centred-export-of-two-runs.md) took any common move for the export's doing.

**Fix**. A move that explains 90% of the rows and of the newest views does not count.

**Test**. The two cases over fixed vectors in `test_sound_rows_may_move_alike`, which failed before.

**Cost**. A wholly late item job passes if its vectors were then centred or scaled, as it did before that fix.

**What failed**. Nothing.
