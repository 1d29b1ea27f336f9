# B2427: a seal ignored vocabularies that a module keeps in other forms, fixed in part (open)

**Found by** a model testing the clients and input files.

**How it showed.** The trainer and the item job ordered their ids differently, in a pandas Index, a Series, an encoder or a dictionary of strings. The pair went live as sealed, with a recall of 0.75.

**Cause.** Of a module's own attributes, only tensors, arrays, lists and dictionaries of integers counted (B2024).

**Fix.** Those four forms count too.

**What is left.** Sets, dictionaries of floats, strings by name and other objects do not count unless they are passed beside the module. Modules keep losses, devices and loggers in just those forms, and these differ between sound jobs.

**Test.** `test_what_a_module_does_not_save_counts`, whose new cases failed before. It needs PyTorch. `test_a_table_of_floats_that_a_module_keeps_counts` is expected to fail.

**Cost.** None.
