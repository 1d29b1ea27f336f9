# B215: a cluster started from a copy of a store used the original's replicas

**Found by** a model testing the operator's tools.

**How it showed.** In a restore drill beside the running original, complete answers lacked the items that only the original had taken down. Recall was 0.5.

**Cause.** The copy has the cluster's id and its roster, so its gateways dialled the original's replicas. A frame named its takedown list by number alone, and those
replicas left out the items of their own list of that number. Keeping every link that answers ([B54](B054-restored-etcd-brings-back-old-addresses.md)) would have made this last.

**Fix.** A scan carries a checksum of its list's digest, in four bytes that only replies used. A replica whose list of that number is another leaves nothing out, and the
gateway filters, as it does for a replica that is behind. Earlier lists may stand in only on replicas that the gateway's own etcd lists. So the answer is right whoever
scans. To spare the original the load too, `recover` into an empty etcd and `cluster up` in a new directory delete the stored rosters.

**Test.** `ScanServiceTest.HidesNothingForAnotherListOfTheSameVersion`, which fails if the checksum is ignored.

**Cost.** A CRC of 64 bytes for each group of requests. Frames stay version 3, and a node of an earlier release still goes by the number. A replica that lacks etcd and is behind on
takedowns leaves nothing out, which can cost further rounds. A gateway that starts on the copy before `recover` passes over its roster, which has the original's stamp ([B303](B303-gateway-on-copy-serves-takedown.md)), unless 0.6.0 wrote it. Such a roster has nothing that tells a copy, and passing over it would stop gateways that restart without etcd during the upgrade. `tests/known_bugs/test_open_store_copies.py` shows it.

**Fixed in 0.8.0** by [the store's identity](../store-identity.md). The first new leader records the store's address, before any gateway is upgraded. So a gateway can take a store that lists none for a copy: `test_a_gateway_on_a_copy_from_an_earlier_release_leaves_the_originals_replicas_alone`.
