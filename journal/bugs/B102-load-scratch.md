# B102: a load that passed the memory check went past the limit

**Found by** a model testing under stress.

**How it showed.** A shard that "needs 135 MiB" peaked at 230 under a limit of 200, with 8 cores.

**Cause.** Each loading thread holds a run of items as doubles, three times over. Neither that nor the rotation was in the estimate.

**Fix.** The check includes the rotation and one thread's share. Further threads get half of what is then left.

**Test.** `test_a_load_takes_no_more_threads_than_there_is_memory_for` in `tests/test_node_memory.py`, which failed before.

**Cost.** A load is slower where memory is short. A node needs up to 14 MiB more at 128 dimensions, and 100 MiB at 768, before it begins
one.
