# B341: a slow etcd cost the leader its lease

**Found by** a model reading the controller.

**How it showed.** With etcd's replies 0.75 s late, the only controller lost its lease, though every call succeeded. Each loss starts placement's waits again.

**Cause.** Between two renewals of a lease of 4 s lay five round trips and a pause of 0.5 s: the renewal, the campaign, the report, and two reads that date the view.

**Fix.** The report and the view's date have a thread of their own.

**Test.** `test_a_leader_keeps_the_lead_while_etcd_answers_slowly` in `tests/test_old_views.py`, which failed three times of three before.

**Cost.** One more thread. Replies that take over 1 s still count as an outage.

**What failed.** The test's first form took the key of the controller's last process for that of the new one, and failed either way.
