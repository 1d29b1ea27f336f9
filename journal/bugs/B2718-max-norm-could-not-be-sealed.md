# B2718: `nn.Embedding(max_norm=1)` could not be sealed

**Found by** a model trying faults that users of other systems have reported.

**How it showed.** The export failed with "the weights changed", and advised to pause training.

**Cause.** That layer rescales each row that it looks up, in eval mode too, and the helpers compared the weights in memory before and after.

**Fix.** With [seals made from files](../seals-from-files.md), only the files and the vectors are compared. Each half has a process of its own, so the item job's look-ups do not reach the tower's weights.

**Test.** `test_layers_that_change_their_own_weights_are_sealed`.

**Cost.** None.
