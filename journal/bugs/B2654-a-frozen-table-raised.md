# B2654: the helpers raised on a module that keeps a frozen dictionary

**Found by** a model testing the fixes to seals. The watch on what layers cache caused it, and the fix of B2633 brought it to `checkpoint_id`.

**How it showed.** `embed_rows` and `checkpoint_id` raised the `TypeError` of a `dict` subclass that forbids assignment. 0.6.0 did not.

**Cause.** Small tables are copied, to see what a layer changes, and `copy.copy` assigns each entry.

**Fix.** A table that allows no copy stands for itself.

**Test.** `test_a_module_may_keep_a_frozen_table`, which failed before.

**Cost.** It exposed B2655.
