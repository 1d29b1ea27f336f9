# B2108: an export that left out taken-down videos was held for quality

**Found by** a model using the product as a team would.

**Cause.** The serving generation was credited with hits on videos that it never returns.

**Fix.** Both catalogs are appraised without the takedown list's ids, and the hold for `small` does not count those of the serving one.

**Test.** `test_an_export_may_leave_out_what_is_taken_down`.

**Cost.** `publish` reads the list.
