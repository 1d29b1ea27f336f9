# B930: rolled-back item vectors went live again with the next catalog refresh

**Found by** a model running a sealed PyTorch pipeline from the manual.

**How it showed.** An item job embedded the serving checkpoint again with faulty features, and the cluster was rolled back. The next refresh had the same faulty vectors and four more items. It was not held, under the run's name or a new one.

**Cause.** The holds knew a model by its run's name, or by a digest that covers the whole catalog. That sufficed while a name stood for one vector for each id. A seal lets one name and one checkpoint have several, so the good generation spoke for the bad vectors.

| Option | Verdict |
|---|---|
| Refuse other vectors under one name, as without a seal | A refresh could not embed again, and the form with a new name would remain. |
| Let the export with the nearest vectors speak | Features drift, so the latest export is always nearest, also if it was rolled back for its catalog. A repair would be held as `older`. |
| **List the exports with the same tower and vectors, and hold if the last of them to serve was rolled back** | Chosen. It uses the sketches and the limit that there were. |
| **Also hold an export that repeats most of what set a rolled-back one apart from the serving one** | Added later. With the first fix alone, the fault came back once 0.5% of the vectors had drifted. A repair is held too if the rolled-back refresh had more drift than fault, which errs on the safe side. |

Centred vectors still came back, as a model following up leads showed. A sketch keeps each sampled vector's length along one direction, so since 0.7.0 one shift and one factor are fitted to those, and undone.
Without a seal the tower may then differ too, since its own table may have been centred. If centring was the repair, it needs `accept`.
Vectors that have mostly changed in any other way make another export, which meets the quality gates as any does.

**Test.** `test_rolled_back_vectors_stay_out_though_their_checkpoint_serves` and `test_rolled_back_vectors_stay_out_though_they_were_centred`.
