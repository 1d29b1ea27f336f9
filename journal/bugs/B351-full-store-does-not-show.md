# B351: `status` did not show a full store

**Found by** a model testing the operator's tools.

**How it showed**. For over 11 minutes takedowns, publishes and rollbacks failed for lack of space, and `status` showed no problem.

**Cause**. A clean-up with nothing to delete wrote nothing, as long as the ballast was there.

**Fix**. Each clean-up writes one byte, and deletes it.

**Test**. `Sweep.SaysThatTheStoreIsFullThoughItHasNothingToDelete`.

**Cost**. Two calls to the store every ten minutes. It shows only at the next clean-up.
