# B420: a tower from quantisation-aware training gave wrong vectors without VNNI

**Found by** a model testing the clients and towers.

**How it showed.** On an emulated Haswell, vectors were off by 7.8% and at worst 16%. 0.4.0 was exact.

**Cause.** The mend of [B207](B207-int8-not-loaded.md) shifted only weights that are stored as int8. Such a tower stores floats and quantises them in the graph, which the
runtime folds when it loads. The option that the mend replaced ran after that folding, and after functions were inlined.

**Fix.** Whatever is computed from constants alone counts as a weight. A type that inference misses is taken from the zero point. Functions are inlined in a quantised
graph, and an integer product's signed factor is shifted even if it is not constant.

**Test.** `TowerFiles.Int8WeightsAreUnsignedHoweverTheyComeAbout`, which fails without the fix. It reads the mended graph, since a CPU with VNNI shows nothing. The finder's
script is exact on the emulator, whichever CPU publishes.

**Cost.** Such weights are held up to twice more while they load. Signed activations of a QDQ product are still left to the runtime, as in 0.4.0.
