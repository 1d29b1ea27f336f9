# B207: ordinary int8 towers did not load

**Found by** a model testing the clients and towers.

**How it showed.** Towers from ONNX Runtime's own quantisers were refused if they used a weight twice, or were in the QOperator format.

**Cause.** We set `session.x64quantprecision`, so that 8-bit products do not saturate on x86 without VNNI. The runtime's rewrite behind that
option fails on shared initializers, and also changes operators whose activations are signed.

**Fix.** The option is gone. A mend adds 128 to signed weights and to their zero point, for each use, and the runtime folds that when it
loads. Operators with signed activations are left alone, since they do not saturate.

**Test.** `TowerFiles.Int8WeightsMayBeSharedOrMeetInt8Activations`, which failed before. Seven quantised forms that 0.4.0 loads give the same vectors as there, bit for bit.

**Cost.** While it loads, a tower holds its int8 weights up to twice more (nine times below opset 14). The figure in a manifest from an
earlier release leaves that out. It was not run on a CPU without VNNI.
