# B2429: rows were sealed though an unsaved buffer had changed during the job

**Found by** a model testing the clients and input files.

**How it showed.** A task loaded new item features halfway. The pair went live with a recall of 0.69.

**Cause.** The check before each batch left out all unsaved parts, to spare caches.

**Fix.** A module's own tensors must be as the batch before left them. At first all unsaved parts were compared with the job's start, which refused sound modules (B2441).

**Test.** `test_an_unsaved_buffer_may_be_scratch_but_may_not_be_loaded_anew`, which failed before. It needs PyTorch.

**Cost.** None.
