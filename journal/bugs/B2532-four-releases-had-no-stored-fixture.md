# B2532: CI did not open a whole store of every release

**Found by** a model reviewing the tests.

**How it showed.** `tests/test_stores_of_releases.py` began at 0.5.0. No store of 0.3.0 or 0.4.0 was opened.
The archives of formats 2 and 3 predate 0.1.0 and 0.2.0 by 35 and 62 commits, in which the control records changed. The one store of 0.1.0 itself has no rollback or takedown.

**Cause.** Archives were added for each format of the index, and not for each release.

**Fix.** The programs of 5724c97, 3368a36, 9a81d4b and 0a48b83 have each made a store with `make_store.py plain`: generations of two runs, a rollback, takedowns and a removal.

**Test.** `test_generations_and_takedowns`. All four open whole, so the product has not changed.

**Cost.** 0.4 MB in the repository, and four more short cluster tests.
