# B32: `publish` guessed the wrong side of padding for a causal tower

**Found by** a model testing `publish` with real models.

**How it showed**. Three causal models that were trained with padding on the left went live padded on the right, with vectors off
by 35 to 53%.

**Cause**. "Only padding on the left reaches the output" was taken as proof of the right. That holds for every causal tower.

**Fix**. That proof is deleted. `publish` asks, unless the inputs have the standard names, the side changes nothing, or the
trainer's vectors decide.

**Test**. `test_a_causal_tower_is_asked_for_its_side`, which failed before.

**Cost**. Such a tower needs `--padding`, even if it was trained on the right.

**What failed**. Asking always also refused a tower that reads its first `length` slots. Padded on the left, it gives one vector
whatever a short history holds, so nobody trained it so. That one elimination stays.
