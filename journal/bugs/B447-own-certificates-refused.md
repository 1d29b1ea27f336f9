# B447: `cluster up --tls` failed on a user's own certificates

**Found by** running an earlier tester's script again.

**How it showed.** With `node/`, `operator/` and `client/` in `DIR/certs`, as 0.4.0 took them, etcd did not start.

**Cause.** The fix of [B89](B089-etcd-peer-port.md) gave etcd's peer port `etcd-peer/`, which was made only with all the others.

**Fix.** If it is missing, it comes from an authority of its own.

**Test.** `test_up_takes_certificates_that_have_none_for_etcds_peer_port` in `tests/test_local_cluster.py`, which failed before.

**Cost.** None.
