# B2441: seals missed encoders in containers, and failed on odd values, fixed in part (open)

**Found by** a model testing the fixes to publishing and the clients.

**How it showed.** Encoders in a dictionary did not count, and sparse graphs in a list were made dense. A Series of dates, a jagged tensor or a nested counter stopped the export.

**Cause.** The fixes of B2427 to B2429 looked only at the top of an attribute, and compared all unsaved parts after each batch.

**Fix.** Containers are followed, and what cannot be read does not count. Unsaved tensors are compared only between batches.

**What is left.** A `defaultdict` with an entry that equals its default has another id than the same plain dictionary. Counters that lie deeper in a container change the id between two uploads. Both are refusals.

**Test.** The new case of `test_what_a_module_does_not_save_counts` failed before. It needs PyTorch. `test_a_defaultdict_may_be_loaded_as_a_dictionary` is expected to fail.

**Cost.** None.
