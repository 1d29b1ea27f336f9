# B1480: a canary's key changed sides when its liked item or its own vector failed

**Found by** a record of canaries under faults, made by a model that had not written them. It was never released.

**How it showed.** With a shard down, the stable generation answered a canary key's `like_item_ids`, where the contract says `UNAVAILABLE`. And one `query_vectors` of the wrong length made a sound canary retreat, while its sender saw no error.
Each answer was right for the generation that it named.

**Cause.** The fallback for a canary's failing tower went by the error's code alone. These requests run no tower, but fail with the same codes.

**Fix.** Only a request that runs the tower falls back.

**Test.** `FallsBack.OnlyIfTheCanarysTowerWasAsked`.

[B1580](B1580-an-arm-lost-its-first-keys.md) was found with it.
