# B2026: a `rollback` that ended a canary ignored its flags

**Found by** two models, testing canaries and the operator's tools.

**How it showed**. `rollback --to 1 --above 1000` exited 0 with id 3, so a restored cluster used the lost one's ids again. The retry of a successful `--if-serving` was refused.

**Cause**. The command took the leader's retreat for its own rollback. The leader knows nothing of `--above`, and names the floor as the target.

**Fix**. The retreat counts only if its id is high enough. Otherwise an ordinary rollback follows it. A retry knows its generation by the manifest, and `--timeout` bounds the wait for the retreat.

**Test**. `RollbackFlags.AboveHoldsBesideACanary`, and `tests/test_rollback_flags.py`.

**Cost**. Such a rollback takes two cutovers.
