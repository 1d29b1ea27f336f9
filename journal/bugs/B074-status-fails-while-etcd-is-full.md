# B74: `status` failed while etcd was full, and one lagging member failed every call

**Found by** a model reading the project's records, and one reading etcd's source.

**How it showed.** With etcd over its quota, `status` exited 1, although the runbook begins with it. A member that answered "too many requests" failed the call, and the
next call went to the same member.

**Cause.** Every read was a transaction, and etcd checks its quota for those even if they write nothing. The earlier test raised the alarm by hand, with room to spare.
etcd gives both refusals the same code, which we took to mean that no member would do better.

**Fix.** Reads are plain ranges, all at the revision of the first. "Too many requests" moves on to the next member.

**Test.** `test_status_works_while_etcd_is_over_its_quota_and_the_runbook_mends_it` and `test_a_member_that_lags_is_passed_over`, which fail on 0.4.0.

**Cost.** A reading takes one call for each key or prefix: ten for `status`, and three for a replica's mirror, every 30 s.
