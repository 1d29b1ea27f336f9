# B2271: one lost manifest made the clean-up delete a kept generation's intact files

**Found by** a model testing the operator's tools.

**How it showed**. The tower and the shards went at the next clean-up, and `status` named nothing.

**Cause**. A generation without a manifest counted as cleaned up already.

**Fix**. For a kept one that is an error, which `status` shows with the remedy. No file is deleted until the manifest is back, or `keep --undo` has run.

**Test**. `Sweep.AKeptGenerationThatLostItsManifestIsNamedAndKeepsItsFiles`.

**Cost**. The store grows meanwhile.
