# B2804: `same_items_as` compares only a sample of items that have features (open)

**Found by** a model fixing [B2802](B2802-same-items-as-compared-a-sample.md).

**How it shows.** With an `id_column`, a model that differs only in items outside the sample takes the old export's id.

**Cause.** An export has no features, so its other rows cannot be embedded again.

**Fix.** None yet. `finish_checkpoint` would have to take the batches of the whole catalog.

**Test.** `test_same_items_as_compares_every_row_of_items_with_features`, an expected failure.
