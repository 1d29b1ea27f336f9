# B137: a refused `cluster up` spoiled its directory

**Found by** a model testing the operator's tools.

**How it showed.** After a wrong `--replicas` on a copy of a store, every later `up` failed.

**Cause.** Only `--shards` was compared with the store before `cluster.json` was written.

**Fix.** Both are.

**Test.** `test_a_refused_up_leaves_the_directory_usable` in `tests/test_local_cluster.py`, which failed before.

**Cost.** None.
