# B2438: after a large takedown, a small export went live unheld

**Found by** a model testing the clients and input files.

**How it showed.** It had the 6,000 videos that were taken down, and 3,000 of the other 14,000.

**Cause.** The fix of B2108 left taken-down videos out of only the serving count.

**Fix.** Both counts leave them out. The manifest has one more optional field for that.

**Test.** `test_an_export_may_leave_out_what_is_taken_down`, whose new case failed before.

**Cost.** None.
