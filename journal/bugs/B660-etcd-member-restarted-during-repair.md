# B660: the repair of an etcd member failed if it was restarted meanwhile

**Found by** a model testing the operator's tools.

**How it showed**. A supervisor started the broken member between `member add` and the new flag. It then stayed `unstarted`, however often it was started with the flag.

**Cause**. That start writes a log with the old, removed id, and etcd ignores `--initial-cluster-state` once it has a log. The runbook never emptied the disk again.

**Fix**. The runbook stops the member and empties its disk after `member add`. On Kubernetes it deletes the claim with the pod, which was not tried there.

**Test**. `test_a_member_that_has_lost_its_data_is_named_and_the_runbook_brings_it_back` now has such a start. It follows the runbook and does not read it, so it guards the steps and not the text. With real members, the old steps failed and the new ones passed.

**Cost**. One more step.
