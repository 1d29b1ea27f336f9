# An "or" in filters

A feed's rules have an "or": a followed creator's video in any language, or a good one in the user's. Without it a caller sent a request for each alternative, and merged them under no common cap.

## The invariant

One function defines a filter: `Admits` in `search/filter/filter.h`. `explain` calls it, and the masks of the shards and of the sample are tested against it on drawn filters.
To the proof an `either` is one more mask, which knows nothing of the seed.

## Options

| Option | Outcome |
|---|---|
| A search for each branch, and a merge | Not built. Each would rotate and look again, and the cap would need all of them. |
| Multiply a filter out into one list of alternatives | Not built. Four levels of 256 conditions can grow to millions. |
| Test branches only on hits | Not built. A narrow `either` would score the catalog. |
| **Three more steps in the mask program** | A branch hides items as a filter does, and the `either` hides those that every branch hid. Eight tiles' masks wait on a stack of four. |

The first version had that stack in every program, and the compiler then kept the masks of all filters in memory and not in registers. The loop is now compiled twice.

## What it touched

- **`--require-filter`** goes by the checked filter now, and asks whether every way through tests the attribute. So a request with two faults is told of its malformed condition first.
- **The limit** is 256 conditions, with those in branches and sources. Only the first 64 of a filter can be block lists that are tested on hits, and later ones become masks.
- **Memory.** Each list of rare values takes a mask for the slice. A program with over four of those now runs at once, and keeps only its result.
- **Recent items.** A tile is ruled out by its highest value only if it is for every branch.
- **An upgrade.** On the wire an `either` has an attribute's number that no schema has. A replica of 0.7.0 so drops the frame, and never answers without the condition. Other filters have the same bytes as before.

## Checks

`tools/all_fields.py` makes a quarter of its conditions an `either`, up to four deep. With seed 0, all 1,815 answers passed brute force, through writes, a canary, a lost shard and a rollback. The worst recall was 0.993.
The independent record draws and judges them too.

## Cost

Three branches that each pass a random 8%, against one range that passes 24%, in `scan_lab` with passes of 32 on a crowded Zen 5. These are medians of seven turns on the replicas, and the goal was 1.2.

| 2M | 4 shards of 40M |
|---|---|
| 1.13 (worst 1.32) | 1.20 (worst 1.49) |

Ranges in branches are never [rough](masks.md), so at 40M each reads all of its 20 digits.
