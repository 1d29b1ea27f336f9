# B35: the quality hold passed broken exports, and held a sound one for its sample

**Found by** a model testing the operator's tools.

**How it showed**. An export without its most watched 30% went live, and the hit rate fell from 0.47 to 0.08. So did one with 50
garbage rows. An equal model with a harder sample was held.

**Cause**. Each manifest had figures from its own sample, views of missing items were left out, and the controller compared the
two.

**Fix**. `publish` reads the serving tower and index from the store, and gives both generations the same requests. Both catalogs
are ranked among the same drawn ids, and a missing item is a miss. The counts are paired, so a sample of 100 shows a loss of 30%.
The manifest gets the doubts as words and totals, and no request's values. A decline is carried from manifest to manifest, less
one standard error for each step. The longest vector is judged even in a first generation. The limits are in [the
manual](../../docs/reference/publish-checks.md#against-the-serving-generation). In a tester's 70 sound steps the hit rate was 0.968 to 1.03 of the
serving one's, 0.90 for another architecture, and at most 0.85 without the newest 30%. The old comparison remains only for a
manifest that has no new one, as an older `publish` writes it. Otherwise that command would skip the hold.

**Test**. `test_a_broken_export_is_held`, `test_garbage_rows_hold_a_first_generation` and `test_a_harder_sample_holds_nothing`,
which failed before, and `Judgement.*`.

**Cost**. Each publish reads one generation from the store, and loads a second tower. With all checks of 0.5.0, a dry run of the
reference workload (2M items, 16 shards) against a serving generation, on three cores of a busy Zen 5, in three alternating runs:

| Release | Seconds | CPU seconds | Peak private memory, with the towers' processes | Peak resident, with the mapped index |
|---|---|---|---|---|
| 0.4.0 | 4.4, 5.2, 6.3 | 5.8, 6.2, 7.9 | 357 MiB | 1,330 MiB |
| 0.5.0 | 12.0, 13.8, 10.4 | 11.3, 11.9, 11.8 | 907 MiB | 1,480 MiB |

**What failed**. Storing the sample, so that a controller could compare, would store requests. Rows were first taken for unwritten
only if few had cosines from 0.5 to 0.8, but a sound step on MovieTweetings leaves 1.6% there, and 2% of filler passed. The band
now ends at 0.6. What still passes: a loss under the limits, a bad first generation, and an export whose sample lost the same
items.

The PyTorch example's model, with no flag. Figures are the share of next views among the best 200, for the new generation and the serving one:

| Export | KuaiRec | MovieTweetings | Outcome |
|---|---|---|---|
| Trained anew, with another seed | 0.722, 0.728 | 0.606, 0.610 | passes |
| One more epoch | 0.766, 0.728 | 0.685, 0.610 | passes |
| 5,000 more events, dense | 0.637, 0.594 | 0.530, 0.507 | passes |
| 100 more events, sparse (96% and 99.3% of the rows unchanged) | 0.444, 0.437 | 0.291, 0.292 | passes |
| 1,000 more, sparse | 0.429, 0.424 | 0.256, 0.249 | passes |
| 5,000 more, sparse | 0.380, 0.301 | 0.212, 0.146 | passes |
| The same, with 2% of the rows random | 0.376, 0.301 | 0.212, 0.146 | held |
| The same, with a late item job, or one that stopped at 80% | | | refused |
| Dense, without the last 30% of the rows | 0.515, 0.594 | 0.233, 0.507 | held |
| Dense, one row out of step | | | refused |

The first two rows were run again with all checks of 0.5.0. On both logs the example and both retrainings went live in turn with no flag, and the
cluster's hits were PyTorch's for every user.
