# B260: with `--batch-users`, a tower could mix users whom the sample lacked

**Found by** a model reading the project's records.

**How it showed**. A graph that reads across the batch only for some value passed, if no sample request had that value.

**Cause**. Only runs of the tower checked that it keeps users apart. So it was with padding: attention with a finite mask passes, and yet spreads
over a neighbour's padding for a user whose weights are all 0.

**Fix**. `publish` proves it from the graph. Each size is a product of unknowns, and one axis of a tensor may hold the users, with a stride, so
that the proof follows reshapes such as PyTorch's `[views * users, dim]`. An operator may not work along that axis, or pair it with another. The
number of users may reach only shapes, and a user's place only the look-up of its own row. An operator without a rule ends the proof, and the
tower is then served without batches. No graph shows that padding is harmless, so gateways now batch only histories of one length.

| Exports of 12 kinds of tower (5 with tf2onnx) | Proved | What stands in the way |
|---|---|---|
| PyTorch, `dynamic_shapes` | 23 of 23 | |
| PyTorch, the older exporter | 17 of 23 | `If`, pads that are computed, `x[arange(b), n]` as one flat index |
| Either, with a fixed batch of 8 | 14 of 24 | Constants that were folded to 8 rows |
| tf2onnx | 8 of 10 | `Loop` |
| Three kinds that mix users | 0 of 18 | |

Of 39,099 random graphs, 29,273 gave a user in a batch another result than alone. None of those was proved, and 5,969 of the others were.

**Test**. `test_a_tower_that_may_mix_users_gets_no_batches`, which failed before, `BatchProof.*` and
`TowerFiles.OnlyHistoriesOfOneLengthShareABatchAndOnlyIfAsked`. The first replaces two tests that asked for a refusal.

**Cost**. Towers of free length batch less. CPU microseconds a request in calls of 128, with the reference workload's lengths, in three
alternating runs:

| Tower | Before | Now | Without the flag |
|---|---|---|---|
| Pooling alone | 3, 2, 3 | 6, 5, 7 | 10, 7, 7 |
| 8 MiB of dense layers | 59, 54, 59 | 85, 112, 94 | 176, 193, 165 |

A generation that 0.4.0 published with the flag keeps its batches, unproved, until it is published again. Gateways of 0.4.0 still pad, so the
checks of [B201](B201-batched-long-history.md) stay.
