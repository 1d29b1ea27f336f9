# Fewer bytes for a hit

## The problem

A feed's request brought 70 kB of replies to its gateway: 3,200 hits of 22 bytes. At 1,800 requests a second that is 125 MB/s into four cores, whose network is a tunnel on those cores.
From an earlier upload ([request-path](request-path.md)) we priced a byte at 4.5 ns at each end, which made replies the dearest thing after planning.

These are the hits of 2,218 `main` requests at 2M items, in 16 frames:

| Hits | In the answer | Seen | Skipped by the cap | Below the answer's last |
|---|---|---|---|---|
| 3,816 | 1,000 | 713 | 743 | 1,360 |

All but the last group must travel, since the tally needs their chances. Only the gateway can tell which are seen.

## What a hit needs

One query's part of one frame has about 170 hits.

| Field | Sent, bits | Needed, bits | Why |
|---|---|---|---|
| Id | 64 | 28 as a gap between sorted ids, or 41 within their range | Ids that are hashes would need 58 |
| Score | 32 | 23 | They lie close together |
| Chance | 8 | 2 | Seven in ten have the same |
| Value | 72 | 45 | Creators are hashes, and only three in ten repeat |

So no exact form gets much under 12.3 bytes.

## Options

Times are for a hit, with AVX2, on a Zen 5 whose load average was about 100. They are the least of 15 turns of `experiments/packed_hits/cost.cc` on recorded replies.

| Form | Bytes | To write, ns | To read, ns |
|---|---|---|---|
| As it was | 21.8 | 5.5 | 6.0 |
| Columns of bits (`experiments/packed_hits/by_the_bit.cc`) | 13.5 | 42 | 16 |
| **Whole bytes, in one pass** | 14.4 | 27 | 8.8 |
| The same on single shards of 40M, where a part has 57 hits | 15.8 | 26 | 7.4 |
| The same without sorting by id, which was counted and not built | 15.5 | | |

The form by bits took about 130 instructions to read a hit, which is more than its last byte is worth. In a running cluster, replies fell from 70.5 kB a request to 50.6, with the frames' headers.

| Not built | Why not |
|---|---|
| A short hash in place of the value | Two creators would now and then share a cap. Keeping that within the bound takes 48 bits, which saves 1.4 bytes. |
| A dictionary of the catalog's values at the gateway | It would save 2.8 bytes, and cost a trip to memory for each value. Added and changed items would need an escape. |
| Scores of 16 bits | They would move by about the checker's tolerance for ties. |
| The seen list at the replicas | Sixteen copies of it are larger than the hits that it removes. |
| A place in the shard for each id, and the ids at the gateway | Six bytes a hit, but 480 MB for each generation in every gateway, and the item log too |
| Smaller requests | A query is 930 bytes for each set. Tighter conditions and vectors of 24 bits would save a quarter of that. |

## Who gets it

A gateway asks by an optional section of the frame, so a replica of 0.7.0 answers as before, and a gateway of 0.7.0 never meets a packed hit. A part of under 16 hits stays as it was.
`tools/upgrade.py` now sends filters and caps, and upgrades one gateway before the replicas. From 0.7.0, with packing on every link, all 36,914 requests got a complete answer and the checker passed.

A gateway does not ask a replica on its own machine. Packing takes the replicas 70 to 110 µs a request, and bytes are nearly free there.

## A wrong guess

**That a byte costs 4.5 ns.** Five trials on 14 gateways fit about 2.4 at most, and packets take the rest ([gateway-costs](gateway-costs.md)). So packing should save a gateway about 40 µs a request, and not 100, while the replicas pay some 30 more than they save.
Those two figures are worked out. We kept it because a gateway's cores are the scarcer ones, and a third fewer bytes cross between zones.
