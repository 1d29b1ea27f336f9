# B2100: `status` named nothing while replicas were stuck on the item log

**Found by** two models, one testing the item log and one the operator's tools.

**How it showed.** Running replicas stopped at a damaged segment. Later additions were confirmed and not served, and `status` had no problem.

**Cause.** Only a failed load became a problem. The follower, the writer, the packer and the trimmer only logged their errors.

**Fix.** Each reports its last error as a problem, unless that is an outage, which shows by itself. The trimmer tries again after a minute, so that its problem ends soon after a repair.

**Test.** `test_status_names_what_a_running_replica_is_stuck_on_and_attributes_can_still_be_set`.

**Cost.** None.
