# B103: an overload that was over blocked later rollouts

**Found by** a model testing under stress.

**How it showed.** A minute after 12 s of overload, a gateway had 289 MiB in use in place of 225, and the next generation was held.

**Cause.** Each thread's heap could keep 32 MiB of freed memory at its top, which `malloc_trim` does not reach.

**Fix.** The threshold follows the memory: all threads together keep at most an eighth of what is spare once a second generation like the
serving one is allowed for. That holds for replicas too.

**Test.** `test_an_overload_stays_within_the_limit_and_leaves_room_for_a_rollout` in `tests/test_node_memory.py`, which failed before.

**Cost.** A node with little to spare faults large frames in again. On an idle node, that eighth can still hold up a larger generation that
needs all of it.
