# B76: an etcd member that lost its volume never returned, and `status` was silent

**Found by** a model reviewing the dependencies.

**How it showed.** The member exited with "has already been bootstrapped" at every start. Nothing showed that the next loss would end the quorum.

**Cause.** etcd needs such a member to be removed and added again. The runbook did not say so, and nothing looked at the members.

**Fix.** Controllers ask each member for its status, and report one that has not answered for 10 s. They try the addresses that they were given, and then
the member's own. If most seem absent while etcd works, the fault is in the way to them, and nothing is reported. The runbook has the steps.

**Test.** `test_a_member_that_has_lost_its_data_is_named_and_the_runbook_brings_it_back`, which fails on 0.4.0.

**Cost.** Four small calls to etcd for each controller every 2.5 s.

**What failed.** Nothing was tried for doing it unasked. A member that rejoins by itself cannot tell a lost volume from a wrong mount, and the etcd may be shared with other programs.
