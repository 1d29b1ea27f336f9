# The item log

## The problem

Adding 100 videos took a whole publish: 45 s and 531 MB of store at 1M items, and minutes at 40M. A short video gets about a third of its views on its first day.
Other systems take live updates, but a vector means something only to its own run's tower, and a new run arrives every two hours.

## The design

It is a second log of [one writer](one-writer.md). A client stores its change and queues a ticket, and the leader makes an entry at most every 200 ms.

**Items lie beside the entries, in a stream for each run.** An entry only names each stream's last 16 segments. A segment's name has its digest and names the one before, so a listing gives the whole chain,
and segments can be fetched in parallel. The newest entry thus vouches for all the log, and is its own checkpoint. We had planned to share the takedowns' code for reading and trimming a chain, and nothing was left to share.

**Duplicates are dropped by the reader.** A run can have several catalogs, and one that is built later may hold ids that the log had first. So no writer can know, at the time, whether an addition will be a duplicate.
An added id has a home shard by its hash, and that shard's file lists the catalog's ids that have their home there. That adds 1.5% to the files.

**`items set` borrows the takedowns' fence.** An empty version of their list names a position. Gateways that have it ask that of the replicas in filtered rounds, and a replica that is behind drops the frame.
Permits, markers and restores needed no new code. Additions stay out of the fence, so a slow log never stops plain requests.

**`min_position` waits at the gateway,** on the position of the latest round. One search in 10 ms refreshes that if there is no other traffic.

**The hold needs no new field in the record.** Each entry notes, for every staged generation, where the log was when the leader first saw it ([B2715](bugs/B2715-later-additions-held-beside-another-model.md)). If the leader's view lags, more items count as early, which only holds longer.

**The service is on the controllers.** They can write to the store already, which gateways need not, and uploads stay off the request path. It has no default port, since an upgrade should not open one that writes.

**Relays.** The head names 16 replicas, and a segment's position picks one. It reads the store once and sends each replica its own shards' items. In the unit test four replicas cost one reading of each segment.

**A replica that lags** is known by the others' replies: it is behind what one of them had one to two seconds ago. It is then passed over, and asked every 100 ms until it has caught up.
If all copies are behind an `items set`, the round ends as `kBehind`. Its filtered requests are refused with that reason, and its plain ones start again. Before, all were refused as overload.

## Options that lost

Only the second was built.

| Option | Why not |
|---|---|
| Items inside the entries | Every reader would fetch every run, and one generation that is kept for good would stop all trimming. |
| A replica reads the ids of all shards, to find duplicates | 320 MB from the store for each replica and generation at 40M items, and unverified. It remains for indexes of earlier releases. |
| The leader drops duplicates | It needs every kept catalog's ids in memory, and still cannot know of later catalogs. |
| The gateway's merge drops duplicates | An added copy with another vector would show whenever the catalog's does not reach the threshold. |
| A home shard by the vector's cluster | Residuals would be shorter, but two additions of one id could land on two shards. |
| Writers append by themselves, and race for the number | No place to check memory, and nodes would have to poll the store. |
| A replica that is behind `min_position` drops the frame | The gateway takes a drop for lack of room, so one early caller would upset the routing for all. |
| Gateways watch the head, to see who lags | Five events a second for each gateway, and none while it is cut off from etcd. |
| Always take the copy that is furthest on | Each entry would move all traffic to the first that has read it. |
| Separate frames for plain and filtered requests | Mixed traffic would always pay for a rare fault. |
| A fixed reserve of memory | Clusters that add nothing would pay for it. Additions may take what is left beside two generations. |
| Each replica asks a relay of its own | The store would be read 16 times, and a rollback's catch-up would find little in the caches. |

## What it measured

With the writer of `bench/uploads.py`: 1.6M items of the 2M workload in the index, four replicas, 500 requests a second, and 100 calls of the service a second for 8 or 15 s.
The whole cluster, the load and the writer shared three cores of a machine with a load average of 50 to 130. Each figure is one run's p99, from the call's due time.

| Store | Additions a second | Acknowledged, s | Served, s | Requests, ms |
|---|---|---|---|---|
| A directory | 0 | | | 13, 18, 25, 16 |
| | 1,000 | 0.44, 0.41, 0.41, 0.40 | 0.78, 0.54, 0.47, 0.59 | 836, 81, 78, 79 |
| | 10,000 | 0.58, 0.41, 0.41 | 1.19, 0.63, 0.53 | 520, 162, 109 |
| SeaweedFS | 0 | | | 84 |
| | 1,000 | 2.97, 0.43 | 4.42, 0.56 | 905, 69 |
| | 10,000 | 0.72, 0.89 | 0.94, 1.21 | 602, 403 |

The slow run on SeaweedFS was the first that wrote to the log, and we did not find its cause. The first run on a directory was before the relays, and refused some requests.

Requests slowed, probably because writing took 0.8 of the three cores: 0.37 for etcd, 0.14 for the writer, 0.11 for the controllers and 0.1 for the replicas.
Two threads of the service in place of four, and fewer looks for the receipt, took etcd's part to about 0.18. The rows of SeaweedFS have that change.

`items add` of 400,000 items, until all were served, took 5.7 and 6.6 s.

Three later runs had 13 cores, shared with other work, at 3,000 requests a second on SeaweedFS for 20 s each. None refused a request.

| Additions a second | Acknowledged, s | Served, s | Requests, ms |
|---|---|---|---|
| 0 | | | 6.9, 131, 20 |
| 1,000 | 0.41, 0.45, 0.43 | 0.50, 0.70, 0.58 | 8.9, 133, 89 |
| 10,000 | 0.43, 0.66, 0.50 | 0.52, 0.70, 0.62 | 10.3, 95, 98 |

Each began with an empty log, and the worst acknowledgement took 0.71 s, so the 2.97 s did not come back. The machine's load average was 28, 44 and 98 at their ends, and only the first says much about requests.

One more run on three crowded cores, with a directory, came after [B1626](bugs/B1626-cut-off-relays-delayed-the-log.md). At 1,000 and 10,000 a second, additions were acknowledged in 0.44 s, and served in 0.48 and 0.46 s.
The requests' p99 was 12 ms without additions, and 28 and 47 ms with them.

## What was checked

- `tools/chaos_items.py` checks a record through cutovers, rollbacks, kills, pauses, wiped disks, cut links and outages of the store. Seeds 1 to 3 had 1,196 uploads, 43 changes and 15,639 answers held against brute force, with no fault found.
- `item_log_simulation_test.cc` runs the real clients, two writers at once, the packer and the trimmer, with late calls and restores of etcd. 1,000 seeds passed. It finds a store that overwrites, and a queue without its gate. Its readers are a model, and not the replicas' code.
- `item_loss_simulation_test.cc` adds lost and damaged objects, bad replies, paused callers, publishes, repairs and restores, over days.
- An independent check found [B1420](bugs/B1420-a-change-of-several-columns-was-torn.md) and [B1421](bugs/B1421-a-value-was-lost-under-another-type.md).

## Wrong guesses

- The relay passed the cluster tests while every call to it failed: a macro's local shadowed a member, and replicas fell back to the store. Only the unit test that counts readings showed it.
- We took it that a damaged segment would just stop the log. It also kept every replica that restarted from becoming ready, and for a change of attributes that would have lasted through all later generations. Hence `items repair`.
- The live audit searches seconds after the answer that it judges, so a burst of good uploads would have looked like lost recall. Replicas now list the ids that changed in between. Past 65,536 the audit gives up that batch.

## What is left

- A generation no longer keeps the changes that its export reflects, but for ids that it lacks and whose home shard the replica holds. Those may be added later, and no addition may undo a change.
  So the values of expired videos still gather, at 80 bytes each, divided among a row's replicas. Forgetting them would serve a video under its old age rating if its addition came after an export and the change before.
  A sorted file on disk would bound the memory. It needs checksums and a look-up for each addition, and is not built. The store keeps all last values, as an export without `--position` may come.
- The gateway's sample lacks added items and changed values, so thresholds are lower than they need be.
- At most a third of a set's copies are passed over for lagging, as for slowness.
- A repeated addition counts against the memory for 10 s, although replicas drop it. So with no room left, a repeat is refused too.

[Packs and the replicas' disks](item-packs.md) have an entry of their own.
