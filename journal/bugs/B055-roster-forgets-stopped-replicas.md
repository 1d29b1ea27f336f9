# B55: the roster forgot a replica as it stopped

**Found by** two models, one testing the control plane and one recording clients' requests under faults.

**How it showed.** Replicas were stopped in good order, and started again while etcd was away. All passed `/readyz`, and every answer was partial.

**Cause.** The roster listed only replicas that were live and not stopping, and a running gateway erased one that had said it was stopping.

**Fix.** Both keep their addresses in an `AddressBook`, by one rule: an address stays for an hour after etcd last listed it, or 30 s if the replica is listed
elsewhere or held no shard. A new leader begins from the stored roster, and forgets nobody while a shard has no copy. A gateway without etcd takes the
roster in each round. It knows a roster by its size and time as well as its number, since numbers begin again after a loss. A slow reading of the roster no
longer delays the next permit.

**Test.** `test_without_etcd_a_gateway_finds_a_replica_that_was_stopped`, which fails on 0.4.0, and the `Roster` tests.

**Cost.** Each of a gateway's network threads dials a stopped replica about once a second for an hour.

**What failed.** We considered listing every replica that has a plan. But plans go with a wiped etcd, which is when the roster matters.
