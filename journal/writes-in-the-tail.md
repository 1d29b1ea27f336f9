# What a write costs the requests beside it

## The problem

On 32 cores at 2M items, 0.7.0 answered 1,870 feed requests a second in time, and sustained 666 with writes, a rollout and a killed replica ([feed-workload](feed-workload.md)).
A profile at 1M items had shown bursts beside the scan: 20 ms for each takedown, 14 ms for each batch of changes, and up to 8 ms for each upload. All copies get a write together.

The aim was that a write costs by its own size, and neither by the catalog's nor by the writes before it.

## Takedowns and changes find their items

Each shard already had a table from id to item, for `like_item_ids`. It now holds the item's place in the tiles, from which the item follows, so it serves masks too and takes no more memory.

- **A takedown** looks up the ids of the steps since the shard's last mask, and copies the mask only if one of them lies there. A list remembers 64 steps. A shard that is further behind looks up the list's ids, or walks its items if those are fewer.
  The rest of two seconds between walks is gone. It had also been spent on `items set`, whose fence is a version of the list without any ids.
- **A change** looks up its ids in each shard, or the shard's ids among the changes if those are fewer. So a load after hours of writes no longer builds a table of all changes for each shard.

`IdSet::Since` would have given the difference of two lists without any steps. But it walks both whenever the set has been rebuilt, which is after each 64th of its size, and it would have kept old lists alive.

## A change no longer indexes all earlier ones

Changed values had an index of their own, which each write built anew. After two hours of the feed's writes at 2M, that is most of two columns. With the walks already gone, the threads that follow the log then took 0.09 cores on each of three replicas.
Requests paid too, since a condition on such a column was compiled twice: `ValuePlaces::Compile` had 1,291 samples against 561.

| The column | A change | A request |
|---|---|---|
| Up to 64 values, and the change names only common ones | Copies its masks and turns some bits | Pays nothing |
| Any other | Indexes the changes since the column last **settled** | Compiles a second, small index |

A column settles in the background once its changes have cost as much as indexing all of it would. So with k changes a write in a shard of N items, at most about √(Nk) wait, and the total is within twice the best that knew the future.
Writes go on meanwhile, and are laid on the new index at the end. The column keeps its settled values in a second patch, so it takes no memory that the log's prices do not count.

What remains in proportion to the catalog is a copy of some masks, at a bit an item for each, in the shards that a write touches.

| Option, not built | Why not |
|---|---|
| Settling after every write | By estimate 0.8 ms for each shard of 31,000 items, and twenty times that at 40M |
| Testing the waiting items one by one for each query | By estimate 50 µs a request at 2M |
| A settled column as a new, whole copy | Eight bytes an item for a column of distinct numbers, after only a few thousand changes |

## Added items

**The dearest walk was one that nobody had suspected.** A replica keeps the added items of all its shards together, and a frame that asks for some of the shards gets a mask. Making one hashed every id, on the thread that reads the network, and only 16 were kept.
Gateways shift their division of the shards all the time. With 90,000 uploads that was 63% of that thread's samples. A part now lists the places of each shard's items. The mask also starts from the takedowns' mask, which such frames had gone without.

We expected clustering to matter. It was 0.2% of the cluster's samples, as a tail has a single list. That list now takes one round of k-means in place of eight, with the same result.
A tail of plain vectors, which [had lost before](added-parts.md), would save little more.

Merges now rest as loads do when frames wait. Copies still merge at the same moment, on purpose: a request waits for the slowest of its replicas, so staggering would spread the same harm over more time. That was not measured.

## What it gained

Three replicas shared four crowded Zen 5 cores, with 2M items of seed 11 after two hours' writes. Each figure is one run, and the machine was too crowded for any rate or latency to count.

| | With only the walks gone | With all of the above |
|---|---|---|
| Cores of a replica's busiest thread beside the scan and the network, under the feed's writes | 0.092 | 0.023 |
| Masks for a frame's shards, as a share of the network thread's samples | 63% | 18% |

The walks that went first were not timed again. Scanning the added parts was about 2% of the scanning threads' samples in the run scanner's own functions, so their strict looks stay, and the proof is untouched.
Below the peak, no request was refused while a takedown and an `items set` were fenced each second, also through a rollout.

## A loading neighbour

We expected that a loader takes half of a small replica: its share goes by how long frames queue, and a pass of few queries hardly queues however long it is. A feed's frames had also been costly, and those did not count at all.
With feed requests ordinary, a loader took under a fifth.

Two replicas had one core each, with 1M items, at 350 requests a second. A load never ended, and the rules took turns in seven windows of 1.25 s each. The index was in runs, and the machine very crowded.
`experiments/writes/loading_switches.patch` applies to bf1d493d.

| Rule | p50 and p90, ms | Missed | The loader's share of a core |
|---|---|---|---|
| The loader stands still | 22.6, 37 | 8% | 0.01 |
| **As it is** | 26.8, 48 | 19% | 0.18 |
| It always rests three times its work | 24.7, 41 | 11% | 0.11 |
| Yields give it a ninth, also after long slices | 24.8, 44 | 15% | 0.16 |
| Both | 26.8, 48 | 23% | 0.08 |
| Hardly any yields | 24.1, 52 | 20% | 0.13 |

So a load costs about its share: 18% of the core made the median 19% longer. The rules differ by less than the noise, as the row with both shows, so none was taken. Resting by the length of a pass is the one to try again on a quiet machine.
Indexing a shard's attributes had run without any pause, and now rests after each column.

A rollback loads at full priority, and halves such a replica. At two thirds of the peak, nearly all requests were then refused for three to six seconds, in four runs of four.

## etcd

The feed's writes bring 50 transactions and 140 reads a second, against 7 and 10 without them. By [earlier prices](etcd-client.md) of 4 and 1.8 ms, that is the 0.4 to 0.6 cores that we saw. It does not grow with the rate of requests.
Each entry of either log takes two writes to queue and two to commit, its client polls for the receipt, and each fence has every node write its status.

- The item service now looks at the controller's watched state before a fence, in place of reading 15 keys and every node's status. The reads a second did not fall measurably.
- `cluster up` starts etcd with `GOMAXPROCS=2`. On four cores, the members took 0.51 and 0.49 cores with 32 threads, 0.43 with two and 0.40 with one. We expect more where idle cores let threads spin, and did not measure that.

## What is left

- **The gateway looks every sampled find up in the takedown list,** even when its mask of the sample hides nearly all of them. With 36,000 takedowns that was its workers' top function, at about 120 µs a request.
- The sample has no added items, so a request for the newest videos gets a poor threshold once those are all uploads.
- Clients of the logs could wait on a watch for their receipts, which would save about half of etcd's reads.
- A pack of 32 MiB of one-item changes is said to take 350 MiB when parsed. A smaller limit would stop packs from dropping replaced values, and a name cannot tell how many batches a pack has. So readers should parse a batch at a time.
