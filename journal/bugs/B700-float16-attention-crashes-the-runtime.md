# B700: a float16 tower with attention crashed `write_export`, and `publish` refused it

**Found by** a model testing the clients and connectors.

**How it showed**. A PyTorch transformer was converted with ONNX Runtime's `convert_float_to_float16`. `write_export` then ended the training job with SIGSEGV, and
`publish` said that the runtime crashed while it loaded.

**Cause**. The runtime's `NchwcTransformer` follows a null pointer where a float16 `MatMul` reads a `Transpose`
([its issue 28392](https://github.com/microsoft/onnxruntime/issues/28392)).

**Fix**. That optimiser is off in `write_export`, and in genpin for a graph with float16.

**Test**. `TowerFiles.AFloat16ProductOfATransposedTensorLoads` and `test_a_float16_product_of_a_transposed_tensor_is_exported`, which both crashed before.

**Cost**. A float16 tower with 2-D convolutions loses their blocked layout, and may be slower. That was not measured. `write_export` still runs the runtime in the
caller's process, unless it is given `embed=`.

**What failed**. The graph was thought to be broken, as its nodes are out of order. Sorted, it crashed too. Turning off the runtime's second round of optimisation also
avoids the crash, but would change how other float16 towers are computed, whose known answers are stored.
