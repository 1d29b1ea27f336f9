# What a rollout waits for

## The problem

On [the whole fleet](first-feed-fleet.md) a `publish` of 40M items took 172 s, where 100 is required: 56 s of checks, 74 s more for the replicas and 114 for the gateways. Cores and disks were idle enough.

The figures below are from four cores of an Intel machine (Emerald Rapids) with a load average near 90, with exports of seed 8421 and no requests. `experiments/rollout_waits/lab.py` runs real processes that pose as machines, with SeaweedFS, and delays the traffic to peers and to the store.
"Before" is b0088471.

The same bytes now move in less time, and all gateways load together. [On the fleet](where-the-time-goes.md) that was the worst part of the run for requests.

## The gateways

A node served only whole files, to three others at once. So 56 gateways were three hops behind the first, and each hop took about 20 s where the cap allows 7. A copy asked for 1 MiB, waited, wrote it, and only then asked again.

The lab has a tower and a sample of about 105 MB, and a round trip of 80 ms. That is a tenth of the bytes, and about ten times the wait.

| | Before | Now |
|---|---|---|
| One hop, with a store that is not held back, s | 8 | 3 |
| 22 gateways, where the store takes 9 s: the first is ready after | 9, 9 | 11, 11 |
| The last | 39, 37 | 13, 14 |

The first row is what two calls in flight gain. Three such hops would end at about 18 s, so passing files on gains only 4 s more here. It matters more where a source's link is the limit, which the lab does not have.

| Option | Outcome |
|---|---|
| A wider tree | Not built. Seven copies from one node would save a hop, but its link must carry them beside its requests. |
| Several gateways read the store | Not built. They would take turns from the replicas, which wait for those. |
| Each of the two large files moves on by itself | Not built. It saves at most half. |
| **Two calls in flight** | More would queue in front of the requests' frames. The peer is as it was, so this works with 0.7.0. |
| **Files are passed on as they arrive, each to two** | A chain would spread the sending evenly, but go at the pace of its slowest machine. |

We had [rejected this](node-cache.md), since it passes on bytes that nobody has verified. Each node still verifies the whole file, and these rules keep damage and failures cheap:

- The last MiB is held back until the peer's own checksum has matched. A mismatch in bytes that were passed on blames nobody. The node starts over, and by then its peer has a verified file to answer for.
- Once a gateway has failed and none has the files, one reads alone. Else a damaged file in the store would be sent to all at each try.
- The planner grows the tree anew in each round, from the nodes that have a whole source. So it has no cycle, and no branch hangs on a lost node. A node keeps its source if it can, or a latecomer could get half of the tree behind it.
- A node that has caught up takes a new order at once, and goes back to its other work after a second without bytes.
- Gateways of 0.7.0 have no part in the tree, and neither has a generation that already serves.
- A node waits for no file of a generation that serves. At first it did, as a second reader found: a peer that had lost such a file, and was fetching a later generation, answered that it was on its way. A restarted gateway then stayed down until that fetch ended.

## The replicas

`sets_model.cc` runs the real planner for 192 replicas that act as the keeper does. We had blamed [the store's single stream](rollout-cost.md#from-staging-until-all-is-ready), but that model let copies run at their cap.
With copies at 55 MB/s, the store at 80 and loads of 4 s, it gives about the fleet's 74 s. **Those three speeds are guesses that fit,** and a store at 55 MB/s fits too. So is the 110 MB/s for two calls in flight.

A busy replica rested for one to four times as long as its fetch had taken. So a slow copy was followed by the longest rest, of 8 s, which makes the 10 to 17 s between shards. The rest now goes by what the bytes take at their rate.
A fetch at full speed rests as before. A slow one has already spread its bytes.

| 16 sets of 12, in three seeds | All are ready after, s |
|---|---|
| Before | 68, 72, 70 |
| Only rests by the rate | 64, 66, 68 |
| Only faster copies | 60, 54, 58 |
| Only turns first for replicas that are neither fetching nor loading | 74, 70, 67 |
| Rests and turns | 58, 61, 58 |
| **All three** | 50, 49, 50 |
| And a store that gives 55 MB/s; 125 | 57, 59, 63; 46, 44, 44 |
| And `--store-readers 12` | 45, 47, 45 |

Three further rules changed nothing beyond the seeds' spread: a turn at the store for a replica that has an order to copy, no turn at all for an occupied one, and the set's lack before the node's last turn.
We also suspected that SeaweedFS reads a whole part of 8 MiB for each piece of 4. It does not: both sizes moved the same bytes, for the same CPU.

**Fewer sets take far longer,** since a replica gets all of its share at 160 MB/s at most, and loads between fetches.

| Model | All are ready after, s |
|---|---|
| 8 sets of 24, with loads of 6 s | 77, 77, 73 |
| 4 sets of 48, with loads of 10 s: before | 192, 190, 201 |
| Now | 128, 132, 127 |
| If replicas passed shards on as well (`trees_for_replicas.patch`, the planner's half) | 116, 112, 120 |
| If they could fetch beside a load (`BESIDE=1`) | 103, 108, 107 |
| Both | 106, 100, 99 |

Neither is in the product. The first would have all of a set fetch and load together, which is what the rests are there to prevent. The second needs a second thread in the keeper, and still misses 100 s for the whole.

## The checks

These are dry runs of 4.4M items against a serving generation, with a round trip of 8 ms. They read about as many rows as 40M would, and a tower of the same size.

| Each adds to the last | Seconds |
|---|---|
| Before | 36.5, 35.9, 31.0 |
| The serving rows are read beside the serving tower, not after it | 32.6, 27.6 |
| 32 rows at once in place of 16, also from an index of few shards | 19.4, 21.0, 19.6, 17.7 |
| The fit runs beside the checks that follow the checksums (taken out again) | 18.2, 16.4 |

The fit takes 1 s here and [10 s at 40M](rollout-cost.md#publish). On the fleet it had only about 4 s of checks to run beside. A second reader pointed out that it then needs its memory while both towers are still loaded, and that the costs it measures for the capacity hold are those of contended cores. So it runs after the checks again, and 105912f6 has the other way.
A row costs SeaweedFS 0.7 ms of CPU, so 32 at once take about two of its cores. We went no further, since writes and permits use the same store.

The tower's upload still comes last, because a refused export must leave nothing in the store. Its trial still comes first, because the one pass over the vectors needs its users.
