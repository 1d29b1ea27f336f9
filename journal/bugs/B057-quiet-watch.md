# B57: a gateway whose watch went quiet answered in part for up to 40 s

**Found by** a model reading the project's records, which had it as a known limit.

**How it showed.** Behind a proxy that passes calls and drops watch events, a gateway did not hear of a replica that joined. Once the shard had moved there,
it refused requests.

**Cause.** Only the next full reading, after 20 to 40 s, corrected a watch. The gateway's calls worked, so it did not read the roster either.

**Fix.** A gateway watches the key of its name, which each heartbeat writes. If the watch has not shown one heartbeat by the next, the mirror reads afresh. So
a joiner is known within about 3 s, and a copy goes 7 s after a join at the earliest. Controllers do the same with their reports.

A gateway that lacks etcd had the same gap if the leader could not store the roster. So while a gateway is lost, no copy goes in favour of a replica that the stored
roster lacks. Repairs only add copies, and go on.

**Test.** `test_a_gateway_whose_watch_is_quiet_finds_the_replica_that_takes_over`, which fails on 0.4.0, `EtcdMirrorTest`, and `Placement.NoCopyGoesInFavourOfADoubtedReplica`.

**Cost.** One watch event for each gateway's heartbeat. While a watch stays quiet, its gateway reads all members about every 2.5 s. Within an hour of losing a gateway, a drain can wait for the store.
