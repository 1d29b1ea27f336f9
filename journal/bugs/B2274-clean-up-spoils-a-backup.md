# B2274: the clean-up can delete what a backup under way still needs (open)

**Found by** a model testing the operator's tools.

**How it showed**. Four refreshes, or a `forget`, came between the first pass and the third. The restored cluster had no whole generation. A `model delete` at that time leaves the copy a route to a model without files. Before [B2069](B2069-backup-routes-to-missing-model.md) took the routes first, that needed a later moment.

**Cause**. Files are deleted as soon as their generation is no rollback target, and the copy has no marker of a later one.

**Fix**. None yet. `genpin keep` on what serves, for as long as the copy takes, avoids it.

**Test**. `tests/known_bugs/test_open_retention.py`.

**Cost**. None.

**What was weighed**. Keeping all files for six hours would let frequent publishes fill the store, and `forget` promises to delete at once. Copying the files a pass earlier gains little, since they are what takes the time. A last step that fails if the copy lacks them would at least tell.
