# B2802: `same_items_as` compared only a sample

**Found by** a model trying careless uses of seals on a running cluster.

**How it showed.** With 0.2% of rows changed, 4 of 5 checkpoints took the old id, and the new tower passed `publish --dry-run` with the old rows.

**Cause.** Only the 256 sampled items were compared.

**Fix.** A fresh load embeds every id of the export, and must give its row. [B2804](B2804-same-items-as-with-features.md) did the same for items with features.

**Test.** `test_same_items_as_compares_every_row`.

**Cost.** One pass over the catalog, only with `same_items_as`.
