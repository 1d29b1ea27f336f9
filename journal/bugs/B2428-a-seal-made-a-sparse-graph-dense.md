# B2428: a seal made a module's sparse graph dense

**Found by** a model testing the clients and input files.

**How it showed.** An export of a 50 MB model asked for 360 GB. It worked with 0.6.0.

**Cause.** The fix of B2024 hashes unsaved tensors as it does saved ones.

**Fix.** An unsaved sparse tensor counts by its indices and values.

**Test.** `test_what_a_module_does_not_save_counts`, whose case failed before. It needs PyTorch.

**Cost.** None.
