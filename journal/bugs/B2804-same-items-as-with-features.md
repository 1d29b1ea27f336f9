# B2804: `same_items_as` compared only a sample of items that have features

**Found by** a model fixing [B2802](B2802-same-items-as-compared-a-sample.md).

**How it shows.** With an `id_column`, a model that differs only in items outside the sample takes the old export's id.

**Cause.** An export has no features, so its other rows cannot be embedded again.

**Fix.** `finish_checkpoint` takes the catalog's batches as `all_items`, and refuses if they leave a row of the export out. Dropping `same_items_as` for such models was the
other way, and would have left their runs of 0.7.0 without uploads.

**Test.** `test_same_items_as_compares_every_row_of_items_with_features`.

**Cost.** One pass over the catalog, and 17 bytes an item.
