# A node's files: fetching, resuming and cleaning up

## The problem

192 replicas and the gateways need a new generation every two hours, a shard file may be 10 GB, and a node may
be killed at any byte. Its disk must not grow, yet a rollback should not touch the store.

## Who reads the store

Both ways are in the product, since the second is what a node does to repair the serving generation when no controller answers ([B815](bugs/B815-stampede-without-a-controller.md)).
One rollout of 100,000 items on 8 x 3 with one gateway:

| Way | Bytes from the store, over the generation's size |
|---|---|
| One reader for each shard, and the rest copy from it | 1.004 |
| Every node reads for itself | 2.677 |

The manifest travels with the files, under the same order. It holds a known answer for each shard, so it grows
with the cluster (38 kB at 8 shards), and every node needs it.

A peer serves only whole files. Copying from a download in progress would overlap the two hops, but would pass
on bytes that nobody has verified. It was built [later](rollout-waits.md), for gateways.

## Whose fault is a bad checksum?

A resumed file may hold bytes from a peer, from the store and from before a power loss. So a mismatch is blamed
on a source only if that source sent the whole file in one go. Otherwise the node starts the file again, and the
second attempt tells. Blaming the last source would have had `status` call a sound stored file damaged.

## Cleaning up

Files lie under their digest, and a generation is a directory of hard links to them. The link count is then the
reference count, it survives a restart, and the tower gets its external data beside it without a copy.

## What went wrong

- **The first clean-up spared a list of wanted files that it kept in memory.** The 10 GB benchmark lost its
  partial file at the first kill. A restarted node loads the floor first, and cleaned up before it had read the
  staged generation's manifest. Now a partial file is linked into its generation like any other, and a clean-up
  leaves later generations alone. The list is gone. After that, the three runs read 3,348, 3,326 and 3,324 MB.
- **Downloads were not synced**, on the reasoning that every load hashes its files, so a crash costs only a second
  fetch. But a power loss hits all nodes at once. Two minutes after a rollout on separate machines, the serving
  shard came back truncated on all 12 replicas, and the outage lasted about 20 s longer and needed the store.
  A file is now synced before it gets its name.
- **Resuming hashed the partial file at each new order.** The controller withdraws an order from a reader that
  stands still for 10 s, so a large enough file would have been hashed, withdrawn and hashed again for ever.
  This was found by reading the two sides together. The hash now happens before the node asks for an order,
  and its state is kept between orders.
