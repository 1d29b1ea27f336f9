# B3434: An empty `either` was refused as an unknown attribute

**Found by** giving each feature bad input, before the release of 0.8.0.

**How it shows.** `{"either": []}` got `there is no attribute ""`.

**Cause.** An empty list leaves no bytes, so the condition arrives as a test without a name.

**Fix.** The message names both causes. `tests/test_filters.py` sends it.
