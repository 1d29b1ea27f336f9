# Packs, and the item log on a replica's disk

## The problem

Two hours at five entries a second are 36,000 segments, and a replica that started fetched each. Changes of attributes were kept and read for good, however often one value was set.
And a replica that restarted while the store was away stayed unready, although its shards were on its disk.

## The design

**A pack is a short cut in the chain.** Its name says what its first segment follows, and how its last is followed. Readers walk back from the head, and take the longest object at each step.
So no entry names a pack, and writing one needs no agreement. The leader packs every 30 s: additions up to 8 MiB, and changes up to 32 MiB ([B2058](bugs/B2058-packing-exhausted-the-controller.md)). An open pack is written again once the later objects are as large.
The trimmer deletes what a pack has covered for six hours, after it has verified the pack. Until then either stands in for the other.

**A pack of changes keeps the last of each value,** with its position, so an export's `--position` can still fall inside it.

**A replica writes what it reads to its disk,** one file for each segment, with only its own shards' items. The names have the digests, so etcd's head proves which files count, and nothing is synced.
The catalog's ids now come from the local shard file.

**It may lack the newest entry.** The store can go between an entry's commit and its first reading. No replica has that entry then, and one that restarts would else stay out for the whole outage. Its answers state their position as any do.

## Options that lost

None was built.

| Option | Why not |
|---|---|
| The head lists the packs | At 10,000 additions a second they are over 4,000 in two hours, and every replica gets every head. |
| Dropping at once the values that a later pack replaces | A backup can hold packs from after its last entry. Restored, it would lose a value for a change that it never had. They go after six hours ([B2061](bugs/B2061-changes-of-departed-items-pile-up.md)). |
| Dropping changes that all kept exports reflect | An unknown id must be remembered, and an export without `--position` needs the whole log. |
| Serving at any position, as a lagging copy | The fence would keep filters right, but a replica with an old disk must catch up before it answers. |
| Copying the added items from another copy of the shard | It does not help when all copies restart. It would help an empty disk, and is still open. |

## What it measured

`bench/uploads_fleet.py`, once: 192 replica processes on 13 shared cores, 100,000 items, a directory store, and 1,000 additions a second for 40 s. Reads are openings of the store's files.

| | |
|---|---|
| Acknowledged, and served by all, at p99 | 1.11 and 1.52 s |
| Segments written | 186 |
| Reads of segments, by the relays and the packer | 338. Each replica reading each would be 35,712. |
| Reads of entries | 370 |
| A restart | 0.8 s, and one read of an entry |
| A restart with an empty disk | 0.9 s, one entry and two packs. The relays still had the later segments. |

In the unit tests, 450 segments become under 40 objects, and 184 overlapping changes of 1,000 values take less room than three.

## What is left

- One with an empty disk makes the relays read all of its run's additions, for its own share of them.
- Additions take twice their room in the store for six hours.
