# B135: an interrupted `cluster up` left processes that `down` missed

**Found by** a model testing the operator's tools.

**How it showed.** After Ctrl-C, `down` exited 0 with nodes running, and the next `up` failed.

**Cause.** The processes were noted only after the last had started.

**Fix.** Nodes are noted as starting beforehand, and the next command finds such a node's process by its arguments.

**Test.** `test_down_finds_what_an_interrupted_up_had_started` in `tests/test_local_cluster.py`, which failed before.

**Cost.** None.

**What failed.** Blocking signals meanwhile would not cover SIGKILL.
