# B2441: seals missed encoders in containers, and failed on odd values

**Found by** a model testing the fixes to publishing and the clients.

**How it showed.** Encoders in a dictionary did not count, and sparse graphs in a list were made dense. A Series of dates, a jagged tensor or a nested counter stopped the export.

**Cause.** The fixes of B2427 to B2429 looked only at the top of an attribute, and compared all unsaved parts after each batch.

**Fix.** Containers are followed, and what cannot be read does not count. Unsaved tensors are compared only between batches. Counters at any depth of a small container count as they were loaded.

**What is left.** A `defaultdict` with an entry that equals its default has another id than the same plain dictionary. That is a refusal, and no id can mend it.
A look-up must change nothing, so `defaultdict(int, other=0, cats=1)` and `defaultdict(int, golf=0, cats=1)` have one id. If each had that of its plain dictionary, two different vocabularies would have one too.

**Test.** The new case of `test_what_a_module_does_not_save_counts` failed before. It needs PyTorch. `test_nor_does_what_it_counts_or_collects_while_it_runs` failed too. `test_a_defaultdict_may_be_loaded_as_a_dictionary` is expected to fail.

**Cost.** None.

**In 0.8.0.** Gone with the inspection of models: see [seals made from files](../seals-from-files.md). `test_embed_may_use_up_its_batch_and_keep_masks_and_counts` replaces the tests.
