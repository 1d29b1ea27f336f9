# Earlier figures on rollouts and artifacts

These were in the manual, and date from commit 5724c97 or before unless they say otherwise.

## What a takedown list costs

Each gateway holds the list, and drops its items at the merge. Measured on 2M items (seed 1), 64 × 1, at 10,000 requests/s
on a stream, for 12 s on 16 cores of a busy machine:

| List | Gateway CPU a request | Replicas' | `takedown add` | Rollback |
|---|---|---|---|---|
| Empty (three runs) | 77 to 82 µs | 216 to 243 µs | | 7.6 s |
| 1M ids that are not in the catalog | 91 µs | 249 µs | 7.0 s | 7.8 s |
| 1M ids, a random half of the catalog | 108 µs | 279 µs | 6.9 s | 7.7 s |

## The load on etcd

With 1,024 replicas and 8 gateways on 16 cores of a machine that was busy with other work, and a catalog of 20,000 items
(`./dev run python bench/many_nodes.py --dir out/many-nodes`, one run):

| | Time | Busiest etcd member | All three members | Leading controller |
|---|---|---|---|---|
| From staged to acknowledged | 10.3 and 10.4 s | 0.58 and 0.67 cores | 0.93 and 1.01 cores | 0.15 cores at most |
| Rollback | 8.8 s | 0.60 | 0.88 | 0.11 |
| The next 20 s, with the unloading | | 0.42 | 0.58 | 0.10 |

## Artifacts

Each row is `./dev run python bench/artifacts.py` with the arguments shown, on the reference workload with seed 0.
The machine has 32 AMD EPYC cores, was busy with other work, and ran every node and a directory store.
The figures are from commits 5496ef7 to ff27a19, in which nodes did not sync their downloads.

| Arguments | Result |
|---|---|
| `rollout` | 2M items on 64 × 3: 1,786 MB read from the store, which is 1.005 × the generation's size, at a peak of 599 MB/s. Rollback in 9.7 s, with no bytes from the store. Publish to acknowledgement in 60 s, with the publisher at nice 19 and a load average of 145 to 220. |
| `rollout --items 100000 --shards 8` | 1.004 × the generation's size read from the store. Publish to acknowledgement in 8.5 s. Rollback in 7.0 s, with no bytes from the store. |
| `memory --items 625000 --shards 1 --replicas 2 --rate 200` | A shard as large as one of 64 at 40M items, on one core with `--memory-limit 420MB`: 105 MB with one generation, a peak of 279 MB with two, and 183 MB afterwards. Page cache is not counted. |
| `resume --items 5000 --shards 1 --replicas 1` | A 10 GB shard file, with the replica killed twice: the three runs read 3,348, 3,326 and 3,324 MB, each with a peak of 67 MB resident. |
| `soak --items 5000 --shards 2 --replicas 2 --rate 500` | 200 generations in 30 minutes, with all 880,926 requests complete and the checker passing. Threads, descriptors, nodes' disks and the store were the same after 200 as after 20. After 20, 100 and 200, a replica took 11.9, 12.5 and 12.5 MB, the gateway 41.1, 50.9 and 51.2 MB, and etcd's database 0.6, 0.7 and 0.7 MB. |
| `idle --items 5000 --shards 4` | An idle replica takes 0.03% of a core, 11 threads and 9 MB. |

## Seeds that find each planted bug

`GENPIN_SEEDS=10000 build/bin/simulation_test` at commit 1397653. `T` is a permit's life, and `D` a request's.

| Planted bug | Seeds of 10,000 that find it |
|---|---|
| No wait for `T` | 6,588 |
| No wait for `D` | 57 |
| A permit timed from the end of its round | 5 |
| No look at the store after a permit has lapsed | 16 |
| A commit without the probe | 9 |
| An etcd round that only reads | 7 |
| A new epoch only at a takeover | 4 |
| A commit that checks for a dead mark, but leaves no verdict | 48 |
| A publisher that reserves no files | 250 |
| No trial; a trial on all gateways at once | 135; 54 |
| No peak; a hold that forgets it | 10; 9 |
| No count of items | 29 |
| Spares not counted | 268 |
| A copying gateway taken for failed | 226 |
| A straggler that drops the old generation | 297 |
