# B471: the repair of a history's length is held as the model that was rolled back

**Found by** a model testing the fixes to publishing and towers.

**How it showed**. An export had fixed the history at 8 views. The repair frees that axis, so users with more views get other vectors, and yet it is
held as `rolled-back`.

**Cause**. The graph's digest leaves out the inputs' shapes, and equal digests are taken for one model before any answer is compared.

**Fix**. The digest has each input's type and fixed sizes, but for the batch's. The repair of an int8 export is also calibrated again, which alone
made it the old model ([B470](B470-rolled-back-model-calibrated-again.md)). Now the two must also have as many inputs, and read as many of the sample's views.

**Test**. `test_a_repair_of_the_historys_length_is_a_new_model`, whose case `calibrated again` still failed with the digest mended, and `GraphDigest.ChangesWithAllThatChangesAVector`, which fails with the earlier digest.

**Cost**. None. Any other repair of a graph that is also calibrated again is still held, until it is accepted.

**What failed**. Nothing. The hold `older` was suspected of missing a model that was calibrated again, and does not:
`test_an_older_model_is_held_though_it_was_calibrated_again` passed before.
