# B444: two documented steps did not work as written

**Found by** a model testing the operator's tools, which followed the runbook and the changelog.

**How it showed.** A full etcd stayed full after the runbook's remedy, if `etcdctl` was aimed at one member. And in an upgrade, `status` listed no node as `upgrade next`.

**Cause.** `defrag` acts only on the members that it is given. The old release's `status` does not know that a newer one exists.

**Fix.** The runbook says `defrag --cluster`, and the changelog names this release's command.

**Test.** `test_status_works_while_etcd_is_over_its_quota_and_the_runbook_mends_it` runs the runbook's commands through one member of a full etcd, and fails without `--cluster`.
The changelog's step has no test, since that needs an earlier release's program. The finder saw it work on a real cluster.

**Cost.** None.
