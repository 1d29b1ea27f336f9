# B66: `--timeout` was overrun by 72 s while the store hung, and the generation stayed staged

**Found by** two models, testing the control plane and recording faults.

**How it showed**. `--timeout 20` ended after 92 s.

**Cause**. The verdict waited out all of S3's retries. Then the record was left alone, and the command waited 15 s more as if the generation were
cleared.

**Fix**. The store's calls end with the timeout, and the verdict gets 5 s. The generation is withdrawn in etcd whether or not that succeeds, and the
15 s are only for one that is cleared.

**Test**. `test_a_timeout_ends_the_command_and_the_rollout_while_the_store_is_silent`. With 0.4.0 it takes too long.

**Cost**. Without the verdict the outcome is `unknown`, as before.
