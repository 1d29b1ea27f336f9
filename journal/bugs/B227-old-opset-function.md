# B227: the mends broke local functions of opset 13 and 14

**Found by** a model testing the clients and towers.

**How it showed.** The tower did not load, for lack of `CastLike`.

**Cause.** A mend in a function is followed by a `CastLike`, which came with opset 15.

**Fix.** Below that opset the functions are inlined first, by ONNX's own inliner.

**Test.** `TowerFiles.AFunctionOfAnOlderOpsetIsMendedToo`, which failed before.

**Cost.** None.
