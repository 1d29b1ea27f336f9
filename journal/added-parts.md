# How a replica scans added items

## The problem

Two hours bring millions of items, so a side buffer that is searched by brute force would soon cost more than the catalog. The aim: with a fifth of the catalog added, a request costs at most 1.3 times what it does in one index.

## The design

Added items lie in a few **parts**, each an ordinary shard in runs, so filters, caps, takedowns and the proof apply unchanged. Even the tail is one: it has under 512 items, and is built anew with each entry.
A full tail is frozen. A thread of low priority merges a part with all later ones once it has at most seven times their items, up to 262,144.

A replica keeps the items of all its shards together. A frame that asks for fewer shards gets a mask.

## What it costs

`experiments/added_items`: the reference workload of 2M items, of which a random 400,000 are added. One thread's CPU for plan, scan and merge, in passes of 128, with the variants in turn on a crowded Zen 5.
Figures are times the cost of one index of all 2M. The experiment merges only neighbours, and so has slightly more parts than a replica.

| Replicas that divide the items | Parts | Both indexes in runs | Both dealt at random (two runs) | As `index build` chooses |
|---|---|---|---|---|
| 4 | 20 | 1.16 | 1.27, 1.23 | 1.40 |
| 16 | 53 | 1.24 | 1.31, 1.25 | 1.43 |
| 64, which is a part for each shard | 186 | 1.30 | 1.38, 1.34 | 1.50 |

The first column has lists of 1,024 in its last two rows, and all else lists of 2,048. The added items take 105 to 141 µs on four replicas, which is about twice what as many take in a dealt index.
**In the last column the aim is missed,** because `index build` deals the 2M items at random and the 1.6M in runs. That makes the smaller index the dearer one, at 1.12 with nothing added.

| Change, on 4 replicas | Added items' µs |
|---|---|
| Lists of 512, 1,024, 2,048 and 4,096 | 165, 149, 141 and 143 |
| Merging at seven times, which leaves 12 parts | 2 to 6% less than at three times, which the other figures have. Taken later; what it adds to the merging was not measured. |

A later build dealt the same 1.6M items at random, so the choice is on an edge there. The search alone then cost 1.26, 1.29, 1.34 and 1.41 times on 1, 4, 16 and 64 replicas. A second run gave 1.36 on 4, and 1.33 with merging at seven times.

Two runs of 2,048 queries just before dbe737db, with merging at seven times, gave 1.25 and 1.24 on one replica, 1.28 and 1.27 on 4, 1.32 twice on 16, and 1.38 (one run) on 64.
The parts had not changed. On 4 replicas, lists of 1,024 gave 1.29 against that 1.28, and merging all frozen parts into one 1.27, so neither was taken. Four fifths of the items already cost 0.93, and the added fifth 0.32 to 0.36.

**Whole requests** also run the tower and cross the network. `bench/uploads.py` has two clusters of four replicas take 6,000 requests a second in turn, and counts all servers' CPU. The machine was crowded, and one cluster's figure varied from 810 to 1,480 µs.

| Run | Times the cost of one index, in four turns | Over all four |
|---|---|---|
| 1 | 1.55, 1.09, 1.16, 1.24 | 1.27 |
| 2, on another export | 1.21, 1.05, 0.98, 0.90 | 1.01 |
| 3 | 1.15, 1.20, 1.05, 1.06 | 1.10 |
| 4, later, at 3,500 a second on three cores | 1.16, 1.08, 1.07, 1.08 | 1.10 |

A run at a load average of 110 to 210 says little: both clusters answered only 640 to 1,820 a second, and twelve pairs had ratios from 1.01 to 2.26, with a median of 1.25.

Replicas fill their spare time with shorter passes, so at a fixed rate these ratios may be too low. The search alone is the stricter figure.

## Options that lost

| Option | Why not |
|---|---|
| Parts for each shard | The last row above. |
| A tail of plain vectors with a kernel of its own | It would have needed its own filters, caps and masks. Following 1,000 additions a second takes four replicas 0.1 cores in all, and merging 0.02. At 10,000 it is 0.16 and 0.3. |
| Cuts at fixed positions of the log | They would make copies agree, and the proof does not need that. One answer meets one grouping, which timing has chosen and the seed has not. Replicas that hold different shards could not agree anyway. |
| Added items in the gateway's sample | Not built. With a fifth added, the catalog's scan cost the same as with none, and there were no more second rounds. Uploads that outscore the catalog have not been measured. |

## What is left

Parts could be dealt at random as the catalog is, which would save up to half of their cost. The proof would have to cover them, since a home shard follows from the id and not from the shuffle.
