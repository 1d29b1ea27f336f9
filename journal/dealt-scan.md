# The replica's half of the tallied scan

[tally-scan.md](tally-scan.md) has the design and its prototype. This is what had to change to serve an index by it, in `search/dealt/`.
All times are replicas' µs a query in passes of 128, from `bench/scan`, on four cores of a Zen 5 that other work shared. One figure could vary by half within minutes, so only ratios of alternated turns mean much, and gains under 5% were not resolved.

## The build deals, and the replica lays out

The prototype ordered each list by the length of its *mapped* residuals before it dealt. But the map is fitted at publish, after the build. There were three ways out:

| Way | Why not |
|---|---|
| Cut lanes by the plain length at the build | A lane's bar goes by its longest item, so lanes of mixed mapped lengths pass more. |
| Fit the map at the build | It has no users. |
| **Deal at the build, and let each replica cut its own group into lanes** | Taken. |

The price is that the look which an item meets now depends on the shuffle. So a hit states the worst chance of all the shapes that it *might* have met, and the table says which is the least of those.
That makes the chance the item's own: `AHitsChanceIsItsOwn` finds the same code under another seed, other shards and other batches. It also frees the scan to choose shapes by the batch and by a filter.
A shard's file is that of runs, with one more required section, and all lists' centroids.

## Queries join at any slice

The prototype laid out a fixed batch once, for all groups. A replica's batch changes between slices, so the work is split by who can share it:

| When | What |
|---|---|
| Once for a job | Scores of all lists, and from those the query's reach in each, as 16 bits |
| Once for a job and a group | The rotation in float64, the picks and the sieve's weights. Jobs are rotated together. The result is kept only if the group takes several slices. |
| Once for a slice | Weights are turned, so that queries lie side by side. |
| Once for a window of lists, and for a tile | Depths, and which look each query takes |

An item's depth is the sum of two whole numbers, its own size and the query's reach. That costs up to one more depth than a single rounding, but no group, tile or machine can change it.

## What each change gained

| Change | Effect |
|---|---|
| The port as first written | 0.93 at 2M and 1.26 at 40M, against 0.5.0. The prototype had 1.43 and 1.93. |
| Asking for the instruction set once. `hwy::SupportedTargets` runs CPUID, which leaves the virtual machine. | It was 5.8% of the profile at 2M and 7.9% at 40M. |
| The sieve's weights in explicit vectors. GCC did not vectorise the loop, although it looked plain. | From 7.0% of the profile to 1.1% at 2M |
| Both together | 1.09 to 1.13 at 2M, and 1.49 at 40M |
| Fetching only what is read, where a tile has few visitors | Needed for `--mean-recall`; not timed by itself |
| Fetching a candidate's row at once, in place of a burst later | 0.98 and 1.02: no gain, not kept |
| Testing a tile's rows by themselves only from 4 pairs a query, and not from half a pair | 1.05, within the noise. It saves reading every query's score for that tile, which was 2.3% of the profile. |
| A pair's price of 10 lines in place of 6 | 8% more lines, 13% fewer pairs, and the same time |
| With the weighted sample and a bolder forecast, which other entries describe | 1.22 at 2M, and 1.75 at 40M (worst turns 0.92 and 1.63) |
| 128 groups in place of 64, at 40M | 0.98. Pairs fall by a sixth and rows by a third, but lines stay, and rotations double. It is kept from 16M items, since looks then stay loose until 40 of 64 shards are lost, and not 16. |
| Merging the lanes of 8 lists in place of 4 | 4% fewer lines at 40M and 2% at 2M, for 1.05 and 0.97 in time. Kept. With 2 lists there were 12% more lines, and 16 gained nothing further. |
| A pair's price of 3.5 or 2 lines | 3% or 4% fewer lines, more pairs, and the same time |

Lines hardly follow the price, so most tiles take the least shape that their deepest lane allows. That is the price of a chance that is the item's own, and `kShapeLag` in `loss_table.cc` sets it.

## Where it stands

Gains over 0.5.0: medians of 3 to 7 alternated turns, and the worst turn in brackets. 40M is scaled from 4 or 8 of its shards. These are the catalogs that the scan was tuned on.

| | 2M | 40M |
|---|---|---|
| AVX-512 | 1.27 (1.16) | 1.70 (1.50) |
| AVX2, on the same processor | 1.28 (1.18) | 1.89 (1.78) |

Of 8,192 answers at 2M, 0.26% took a second round, and the worst recall was 0.995. Loading a shard of the 40M index takes 3.2 s of CPU, and took 2.3 by runs.

The 14 hard cases are dealt by runs, and gain 0.88 to 1.14, with a median of 0.94. Their counts of work are about those of 0.5.0, so the scan by runs has itself become a little slower.
The cause was not looked for. Hits have doubled in size, and masks and the rare strict round are new.

## What is left

| For a query at 40M | Count | Each, at best | Floor, µs | Share of the profile |
|---|---|---|---|---|
| Lines looked at | 2,050,000 | 0.45 ns | 920 | 34% |
| Pairs listed and sieved | 70,000 | 150 ns for up to 64 | 200 | 11% |
| Rows at 8 bits | 6,300 | 11 ns | 70 | 10% |
| Rows in float32 | 680 | 45 ns | 30 | 5% |
| Lists, rotations, windows and plans | | | | 11% |

That floor is 1,220 µs, about half of the 2,300 to 2,500 measured. The shares are from a profile with 64 groups that includes the gateway's planning.
Looks ran at about 0.7 ns a line, probably because they wait for the 10 MB of codes that stream for each query. Rows cost three times their floor.
At 2M the looks are only a fifth, and the 64 rotations a tenth. There the rows and the hits are a third, and they wait for memory.

## Strict rounds

Second rounds and paging need the bars of `bars.cc`, for each group's rotation. A table for all rotations could not be had ([loss-table.md](loss-table.md)). So each strict query takes the look of `LookAtTile` by itself, with its own classes for the lanes.

| A whole batch of strict queries, at 2M | Times the cost of a first round of 0.5.0 | Rows a query |
|---|---|---|
| No sieve, and each row waits for a burst | 6.4 | 150,000 |
| Rows of a full tile tested at once | 4.1 to 4.3 | 150,000 |
| With the sieve of `sieve.cc`, which takes a query for another one in each list | 5.0 | 10,900 |
| And a sweep wherever a look is expected to cost over 150 to 300 lines | 3.1 to 3.3 | 100 |
| Sweeping everything | 2.9 | 0 |

At 40M it was 5.0 without the sieve, and the last steps were not timed there. The wrong guess was that rows were the cost. One deep lane makes a whole tile go without a look, and the pairs of those tiles were 97% of all.
The sieve stays for the lone strict query among loose ones, which cannot fill a sweep: it took a quarter off all rows of the reference workload.
Setting the bars 64 times is a seventh of what is left. Letting only the deep lanes pass whole, and looking at the rest, is the next thing to try.

The loose sieve cannot serve here, by arithmetic. Its weights have five bits, and the worst that their rounding can do, with the worst fit in a tile, lowers its cut from 2.9 standard deviations to 1.6.

## `--mean-recall`

That is known only at publish, when the items are dealt already. Regrouping a shard would leave it 3 lists at 2M, and dealing again would change `item_shards.npy`. So the same scan serves it:
all groups share one rotation, every depth is lowered by 2 ln((1 − R) / 1e-4), there is no sieve, and a query leaves out tiles by their soft depth.

| For a mean recall of 0.95 | 2M | 40M |
|---|---|---|
| Tiles visited, by runs and at random | 131 and 455 | 962 and 3,613 |
| Gain over 0.5.0 | 0.81 to 0.84 | 0.62, and 0.57 with 128 groups |
| With no lists merged, as now | 0.96 (worst 0.84), and 381 tiles | 0.57 |

**So a mean recall costs more than it did.** A group has so little of a list that a tile holds several, so the few lists that matter lie in four times as many tiles. And every tile's header is read, and every list scored, on every replica.
With 3.2 in place of the 2, the fit found no share that sufficed, and kept the guarantee.

## Which dealing

At 200,000 items, dealing at random lost on all 14 hard cases: 0.62 to 0.87, and less where the first forecast sent many queries round again. A query's 64 rotations are a fixed cost, and those catalogs are mostly swept.
So `search/build/choice.cc` counts both layouts' looks from the items' lists and lengths, and deals at random for an expected gain of 1.1. It knows nothing of the seed.

| At 2M items | Measured gain, before the later tuning | Expected | Dealt at random |
|---|---|---|---|
| The reference workload | 1.13 | 1.14 | Yes |
| No structure | 0.99 | 0.98 | No |
| Small topics | 0.86 | 1.19 | Yes, wrongly |
| Creators | 0.84 | 1.08 | No |
| Duplicates | 0.72 | 1.04 | No |
| Heavy norms | 0.62 | 0.51 | No |

The constants were set on these same six catalogs. A seventh, 1.6M of the reference items, was then dealt by runs although dealing at random measured 1.29 there.
So a group now counts for 1,600 lines and not 2,000, which raises the expected gains above by up to 0.05. The estimate has no users and no map, and does not foresee second rounds.
Single items as stand-ins for users made the reference workload look twice as dear as it is, since an item's own noise is most of its length. Sums of two centroids came close.
With heavy norms, runs gather the few long items of a list into one tile, and a shuffle spreads them over all groups.
