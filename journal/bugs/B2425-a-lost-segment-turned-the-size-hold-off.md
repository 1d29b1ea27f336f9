# B2425: one lost segment made `publish` ignore all added videos

**Found by** a model testing the operator's tools.

**How it showed.** An export of 1,000 videos replaced 4,000, unheld.

**Cause.** A loss must not keep out a new generation, so the comparison went on without any addition.

**Fix.** It goes on with every segment that is left.

**Test.** `test_the_uploads_still_count_if_the_store_has_lost_one`, which failed before.

**Cost.** None.
