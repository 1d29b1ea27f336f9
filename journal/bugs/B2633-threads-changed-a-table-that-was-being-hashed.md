# B2633: threads that shared a module changed a table while another hashed it

**Found by** a model testing the fixes to the clients and input files.

**How it showed.** Four threads uploaded through a module whose tokenizer counts unknown words, or has a `defaultdict`. Up to a tenth of a service's first uploads were refused, or raised `dictionary changed size during iteration`.

**Cause.** Until a table had changed once, the checkpoint id read the live one, outside the lock.

**Fix.** It reads a copy: the one from before the layer began to run, or one that is made under the lock. Only Python's own dictionaries, lists, sets and counters are copied.

**Test.** `test_nor_does_what_another_thread_counts_meanwhile`, which failed before.

**Cost.** A shallow copy of each table whenever it is hashed.
