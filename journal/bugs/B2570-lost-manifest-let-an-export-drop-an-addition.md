# B2570: with the serving manifest lost, a slow export dropped another model's addition unheld

**Found by** a model that tried to finish the fix of [B2233](B2233-lost-manifest-holds-its-replacement.md).

**How it showed.** A video was added only to the run of `wide`. The next export of `default` had it, and the store lost that manifest. An export that had been read before the addition then went live without the video. With the manifest whole it was held.

**Cause.** The fix of B2233 assumed that the first model's catalog has only what was added to its own runs.

**Fix.** That fix is undone. A lost catalog may have whatever was added to any run.

**Test.** `ALostCatalogMayHaveWhatOnlyAnotherModelWasGiven`, which failed before.

**Cost.** B2233 is back for the first model, so its test is expected to fail again. 0.8.0 has [fixed that](B2233-lost-manifest-holds-its-replacement.md).
