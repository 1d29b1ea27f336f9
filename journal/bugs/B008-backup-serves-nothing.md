# B8: a copy that was taken during a publish served nothing, and its rollback failed

**Found by** a model testing backup, restore and upgrade.

**How it showed**. The copy had generation 2's marker and none of its files. `cluster up` succeeded in silence, and `rollback --to 1` failed.

**Cause**. `recover` trusted the highest marker, the rollback took the id 2 again, and no page said how to copy a store.

**Fix**. `recover` and `cluster up` say what the store lacks of the floor and of the takedown list, and name the newest whole generation. The rollback
works. The runbook gives an order that is always whole: the markers, and then the rest.

**Test**. Both tests of a copy in `tests/test_backup.py` fail with 0.4.0. One runs the runbook's own commands, with a publish between them.

**Cost**. None.

**What failed**. `recover` does not go back by itself. After a loss of etcd, running nodes may hold the floor's files, and that would be a rollback
which nobody asked for.
