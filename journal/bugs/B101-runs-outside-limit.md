# B101: a tower's runs lay outside the memory limit

**Found by** a model reading the code.

**How it showed.** One legal request took a gateway with `--memory-limit 100MiB` to 216 MiB.

**Cause.** Each runner could take 16 MiB of tensors and 256 MiB of heap, and each tower a pool of 256 MiB, whatever the limit. Runners also
made themselves the kernel's first victims, which ends the whole unit or container.

**Fix.** There is one pool for a gateway. It and each runner's own share are sized from a third of what the generations leave, and travel
with every call. A heap that outgrows its share borrows from the pool too. A run that finds no room gets `RESOURCE_EXHAUSTED`, naming the
limit. Runners are counted in `genpin_memory_bytes`, and keep the gateway's `oom_score_adj`.

**Test.** `test_a_run_takes_only_what_the_limit_leaves` in `tests/test_node_memory.py`, which failed before.

**Cost.** A gateway with under about 1 GiB to spare refuses the very largest runs, and one with little to spare faults a large run's pages
in each time. A runner may always take 3 MiB, so with very many cores and nothing to spare the sum is not strict.
