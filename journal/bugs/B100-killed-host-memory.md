# B100: a killed tower host left an uncounted copy of the weights

**Found by** two models, testing under stress and the request path.

**How it showed.** 690 MiB under a limit of 600, of which 244 were counted for the first generation.

**Cause.** The dead host's runners lived on with its pages, beside the tower that was loaded again.

**Fix.** Runners end with their host (`PR_SET_PDEATHSIG`). The reload passes the node's memory check, which now counts the runners too.

**Test.** `test_killed_processes_are_replaced_and_none_is_left` in `tests/test_tower_life_cycle.py`, which failed before.

**Cost.** See [B93](B093-lost-tower.md).
