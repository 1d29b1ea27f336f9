# B270: a replica that waited for its old name was ready, and unknown to the gateways

**Found by** a model that recorded clients' requests under faults, as a lead.

**How it showed.** Replicas were killed and came back at new addresses. They passed `/readyz`, and requests were refused for some seconds.

**Cause.** The dead process's lease held the name for up to 6 s. A replica that stood aside wrote no member, so gateways did not know its address.

**Fix.** It lists itself under the name that it stands aside with. Gateways ask it last, and it answers only for what it holds.

**Test.** `test_a_replica_that_waits_for_its_old_name_serves_meanwhile`, which fails on 0.4.0.

**Cost.** Gateways connect anew when it gets the name.
