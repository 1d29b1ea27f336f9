# B30: an item job that stopped part of the way served a catalog of two runs (open)

**Found by** a model reading the project's records.

**How it showed**. A job overwrote the last run's vectors in place, and died at 60%. `publish` printed the share, and the
generation served.

**Cause**. Only the share of unchanged rows was judged, and sound sparse training leaves up to 99.4% unchanged.

**Fix**. `publish` looks at where the unchanged rows lie, and who watches them. `item_shards.npy` gives the input's order, as
items keep theirs within a shard. It refuses an unchanged stretch with over 15% of the sample's newest views. In 70 sound steps of
ten real models, which a tester measured, the longest had at most 5.6% of the watched rows from 1,000 events on, and a job that
stopped by 80% left at least 20.6%. If most rows moved, it also refuses a single stretch of any size with 16 watched items, and
scattered rows that are watched about as much as any, as a dead worker leaves them.

A stretch that nobody has just watched is refused too, if it has 5% of the rows, nearly all others moved, and so did every row of the tower's own
table of items. The manifest has the 256 lowest checksums of a table's rows for that.

**Test**. `test_an_export_of_two_runs_is_refused` and `test_old_rows_that_no_sample_user_has_just_watched_are_refused`, which failed before.

**Cost**. A team that really freezes part of its watched catalog needs `--frozen-item-tower`.

**What failed**. The share of unchanged rows does not separate (sound 0 to 0.994, broken 0.2 to 1), nor does the hit rate (0.97 to
1.03 for both). A sharp edge alone proves nothing: sparse training leaves one if rows are sorted by their use. That is why the tower is asked.
With rows sorted so, the next step of 12 real models passed.

What still passes: old rows that fewer than 16 of the sample's newest views touch, if training is sparse, the tower has no float table as large
as the catalog, or they are under 5%. And after sparse training, a gap with under 15% of those views, or scattered rows. An export with such rows
is bit for bit the sound export of a run that saw none of those items.

`test_old_rows_that_no_sample_user_has_just_watched_are_refused_after_sparse_training` shows what is left, as an expected failure.

**In 0.6.0.** A seal refuses any old row. With `--unsealed`, those that no sample user has just watched pass. [Proofs and guesses](../proofs-and-guesses.md) has the reasons, and `test_a_faulty_export_is_stopped[B30]` shows it.
