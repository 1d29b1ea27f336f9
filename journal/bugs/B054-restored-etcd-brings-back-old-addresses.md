# B54: a restored snapshot brought back old addresses, and serving stopped

**Found by** a model that recorded clients' requests under faults.

**How it showed.** The replicas had been restarted at new addresses since the snapshot. From etcd's return, every request was refused for 8 s.

**Cause.** A gateway had one address for each name, and took etcd's word for it. It closed links that worked, and the replicas could not correct etcd until
the restored leases on their names had ended.

**Fix.** A link belongs to an address and a name. One that answers is kept whatever any list says, and goes only after a minute without an answer. The
gateway's directory and the store's roster also keep a replica's earlier address for 30 s. A gateway of 0.4.0 that starts from such a roster, without etcd, answered completely in two runs.

**Test.** `test_a_restored_etcds_addresses_displace_no_link_that_answers`, which fails on 0.4.0, and `ScatterTest.ALinkThatAnswersOutranksTheDirectory`.

**Cost.** An address that a replica has left is dialled about once a second for 30 s.
