# B2427: a seal ignored vocabularies that a module keeps in other forms

**Found by** a model testing the clients and input files.

**How it showed.** The trainer and the item job ordered their ids differently, in a pandas Index, a Series, an encoder or a dictionary of strings. The pair went live as sealed, with a recall of 0.75.

**Cause.** Of a module's own attributes, only tensors, arrays, lists and dictionaries of integers counted (B2024).

**Fix.** Those four forms count too. So do sets, tables of floats or of strings, and the tables of an object whose class is named as a vocabulary, tokenizer or scaler is.
Modules keep losses and settings in just those forms, and these differ between sound jobs. Only names tell them apart, so a table counts unless it, or half of its few keys, is named as they are.

**What is left.** Tables under such names, single numbers and strings, and other objects do not count unless they are passed beside the module. Counting them would refuse each trainer that keeps its step or a logger.
Counting only what `embed` reads cannot work: the trainer reads another tower than the item job, and a job's driver reads none.

**Test.** `test_what_a_module_does_not_save_counts`, which needs PyTorch, and `test_the_tables_that_a_module_keeps_count`. Their new cases failed before. `test_a_single_number_that_a_module_keeps_counts` and `test_a_table_that_is_named_like_a_trainers_notes_counts` are expected to fail.

**Cost.** A sound pair is refused if only one job's module has a table, under a name that we do not know.

**In 0.8.0.** Fixed by [seals made from files](../seals-from-files.md). Whatever is saved, or written in the code, is in the id. Whatever is not cannot reproduce the trainer's vectors. The tests are now `test_a_number_or_a_table_that_was_not_saved_is_refused` and `test_every_file_and_the_code_count_but_not_their_place`.
