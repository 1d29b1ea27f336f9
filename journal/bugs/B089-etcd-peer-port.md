# B89: a node's certificate opened etcd's peer port in a local cluster

**Found by** a model testing the clients.

**How it showed.** `/members` answered the nodes' certificate.

**Cause.** Both of etcd's sides were given `node/`.

**Fix.** The peer side gets `etcd-peer/`. A cluster that was made earlier keeps its flags.

**Test.** `test_only_etcds_own_certificate_opens_its_peer_port` in `tests/test_local_cluster.py`, which failed before.

**Cost.** None.
