# B933: `write_tower` sealed the graph of an earlier checkpoint

**Found by** a model running a sealed PyTorch pipeline.

**How it showed.** `export` copied an earlier checkpoint's file, or exported another model. After a short warm start that graph was within 3% of the trainer's vectors, so a mixed pair passed.

**Cause.** Only that tolerance tied the graph to the model.

| Option | Outcome |
|---|---|
| A tighter tolerance | Not built. The graph does not show whether the trainer computed in TF32 or bfloat16, and quantised towers need a wide one. |
| Each of the graph's tensors must be the model's | Not built. Folding makes new ones, and the reference tower's table is none of its model's. |
| Always export an altered model too, and require another graph | Not built. It repeats every export, and refuses a sound one that ignores its argument, as is natural where `model` is a list of arrays. |
| Look for near misses among the matrices, and export an altered model only then | Chosen. |

**Fix.** A matrix is a near miss if it is correlated over 0.9 with one of the model's, and follows from none by a scale and an offset for each row or column, within three times its rounding.
No vector is computed, so the trainer's arithmetic does not matter. A merged adapter is a near miss too, so one is refused only if it comes out the same from a model with shifted weights.
`export` may load its argument into the live model, so a last call gives it a true copy.

**Measured.** Eight PyTorch towers were each one Adam step of 0.001 ahead of their graph: plain, half, int8 by channel, weight norm, folded batch norm, GRU, transformer and a merged adapter.
All eight stale graphs were refused, and all eight sound ones passed. Only the adapter needed further exports. A table of 256 MB takes 0.6 s of CPU, or 2.0 s if the graph has it in half precision.

**What remains** is in [the manual](../../docs/tasks/seal.md#what-a-seal-cannot-show). A sound export is refused if it merges an adapter and also ignores its argument, or has a model that cannot be copied.

**Test.** `test_the_graph_of_the_checkpoint_before_is_refused` and the two tests after it.
