# B2025: `embed_rows` handed out rows before it checked the weights

**Found by** a model testing exports.

**How it showed.** A job loaded the next checkpoint halfway through `zip(paths, embed_rows(...))`. The pair went live as sealed, with 51% of the best 200. The manual's `next(embed_rows(...))` never checked either.

**Cause.** The weights were compared only when the generator was asked for more after its last batch.

**Fix.** They are compared before each batch is handed out. A full comparison takes 0.9 s for each GB, so it is made for the first batch, for the last, for a second, and then for a fifth of the time. Between those, 4,096 values from all over each tensor, and PyTorch's count of changes, must be as they were. We did not read a batch ahead to find the last, since a stream of uploads would then wait for its next one. So a change to a few rows of a large NumPy array shows only at the next full comparison. No export is sealed without the last one, but a stream's rows may be uploaded before it.
Making the arrays read-only would not stop writes through views or by another process. A cheaper checksum would still read the whole model for each batch.

**Test.** `test_no_rows_are_handed_out_after_the_weights_have_changed`. `test_a_change_to_one_row_of_a_large_array_is_seen_at_once` is expected to fail.

**Cost.** Up to a quarter more time for an item job with a large model.

**In 0.8.0.** Fixed by [seals made from files](../seals-from-files.md). The caller cannot reach the weights, and a mapped file that is rewritten stops the next batch. `test_a_change_to_one_row_is_seen_at_once_or_not_at_all` replaces both tests.
