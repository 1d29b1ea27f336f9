# B2106: after a wipe of etcd, `status` has neither the canary nor why it retreated (open)

**Found by** a model testing canaries and models.

**How it showed.** The history had only generations 1 and 3.

**Cause.** Nothing rebuilds a canary's entry from its marker and claim.

**Fix.** None yet.

**Test.** `test_status_keeps_why_a_canary_retreated_when_etcd_was_wiped` is expected to fail.
