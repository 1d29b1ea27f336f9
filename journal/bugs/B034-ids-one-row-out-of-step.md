# B34: ids that were one row out of step passed the pairing check

**Found by** a model testing `publish` with real models.

**How it showed**. An export kept its table's padding row. Neighbouring videos were somewhat alike, so the pair scored 61 to 66%
against a bar of 60%, and served with a hit rate of 0.185 for 0.658.

**Cause**. The check had only a fixed bar.

**Fix**. It is also measured with the vectors moved by up to 4 rows either way, in the input's order. A gain of 0.05, or one that halves the losses, refuses the
pair. The tester's 70 sound pairs lost 0.14 or more by a shift, and 70 shifted ones gained as much. The users' next views must
gain too, as a model may rightly favour the next episode.

**Test**. `test_ids_that_are_out_of_step_are_refused_though_neighbours_are_alike`, which failed before.

**Cost**. Nine more measurements on 1,024 users.

**What failed**. An unrelated pair that is stamped alike still passed as a first generation: see [B361](B361-unrelated-pair-passes.md). Over a serving
one, its hit rate holds it.
