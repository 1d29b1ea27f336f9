# B2430: seals refused a `defaultdict`, and layers that count or keep scratch in place

**Found by** a model testing the clients and input files.

**How it showed.** A look-up of an unknown genre was taken for changed weights. A service's second upload was refused. Both worked with 0.6.0.

**Cause.** The fix of B2024 saw only caches that were set anew or grew.

**Fix.** Entries that equal a constant default do not count. Small tensors and containers are copied before a layer runs, so their earlier values are known.

**Test.** `test_a_look_up_in_a_defaultdict_changes_no_model` and `test_what_a_layer_caches_while_it_runs_does_not_count`, which failed before.

**Cost.** Those copies, for each batch. Scratch of over a million values must be `None` in both jobs, as the manual says of caches.
