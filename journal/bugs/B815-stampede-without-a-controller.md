# B815: without a controller, every node reads the store, fixed in part (open)

**Found by** a model that rolled out to 250 nodes with both controllers away for 30 s.

**How it showed**. The nodes read 23 generations' worth from the store. At 1,000 nodes, where etcd answered too slowly, they read 50.

**Cause**. After 12 s without a controller, a node read whatever it lacked by itself. That was meant for repairs, but in a rollout every node lacks the staged generation.

**Fix**. Only the serving generation is read without an order. A staged one cannot serve before a controller commits it, so it waits. Orders that were already given run on, and those are within the cap.

**Other options**. Nodes could take turns through keys in etcd, and find peers by themselves. That is a second planner, which fails with etcd, and it would only let the load overlap the controllers' outage.

**Left**. Nodes that lose the serving generation's files while there is no controller each read 32 MiB/s, however many they are.

**Test**. `test_without_a_controller_only_the_serving_generation_is_read_from_the_store`.

**Cost**. A rollout that loses its controllers loads after they return, and not meanwhile.

**Still open.** `test_without_a_controller_one_copy_of_a_shard_reads_the_store` shows what remains, and is expected to fail.
