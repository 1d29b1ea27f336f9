# What would 400M items take?

**About 205 bytes an item are within reach, but the scan would cost 6 to 9 times what it does at 40M, and every query would wait for disks.** We found no published feed that needs so many items, so we did not build it.
0.8.0 took the parts that round nothing: see [smaller rows](smaller-rows.md) and [the cost of a rollout](rollout-cost.md).

The figures are of 0.7.0 (481b4d8b) on four shared Emerald Rapids cores, in single runs. The real build ran over generated rows, and scans are scaled from a few shards. The programs are in `experiments/large_catalog/`.

## Where 0.7.0 stood

A replica held 768 bytes an item, and over 200 more for nine attributes whose Parquet file has 22. These are the steps for 10M items in float16. The limits are arithmetic, from SHA-256 at 1.1 GB/s and 110 Gflop/s.

| Step | CPU s | Limit | Peak MB |
|---|---|---|---|
| Build: the ids and the seal | 17 | 5 | 615 |
| Lists and dealing | 69 | 45 | 1,147 |
| Writing the files | 28 | 5 | 830 |
| Publish: the tower and the checksums | 8 | 6 | 569 |
| The pair's check, and the fit | 19 | | 818 |
| Upload | 11 | 6 | 693 |
| A replica's load | 66 | 28 | 7,685 |

Each row was hashed six times on its way.

## What grows

| | 40M | 400M |
|---|---|---|
| Scan, ms a query, in passes of 128 and of 32 | 4.6, 9.2 | 28, 60 |
| Rows read at 8 bits, and exactly | 6,049, 671 | 26,660, 1,491 |
| Planning, µs | 131 | 234 |
| Dealing on one core, s | 21 | 185 |
| The build's peak without a seal or attributes, GB | 2.7 | 15.1 |

[A second study](half-the-scan.md) counted the scan's work as growing with the catalog to the power of 0.85, and timed 7 to 9 times. The sample and the lists hold up: perfect thresholds saved 7%, and 16,384 lists saved nothing.

By arithmetic, the build and `publish` would each need 213 GB on one disk, and attributes would add 65 to 90 GB to the build's memory. At the 370 MB/s that our store gave, one read of the index takes 580 s. An attribute may hold 2^32 values, which is 10.7 for each item.

## Options for the rows

Exact scores matter only near the last place of an answer. So a row could be rounded in memory, with a hard bound on its error, and the doubtful ones be read from disk. These are 1,024 queries against all 400M, worked out in NumPy.

| In memory | Bytes | Worst bound, of \|user\| \|item\| | Worst recall without reads | Reads: mean, p99 |
|---|---|---|---|---|
| 8 + 8 bits | 314 | 0.00004 | 1.0 | 0.5, 3 |
| 8 + 4 | 250 | 0.0006 | 0.99 | 7, 15 |
| 8 + 1 | 202 | 0.0049 | 0.98 | 50, 81 |
| 8 | 186 | 0.0094, where a score may be off by 0.005 | 0.975 | 101, 156 |
| The code, and 4 bits | 154 | 0.039 | 0.93 | 408, 719 |

With nine bits, five hard catalogs needed 23 to 63 reads. Duplicates needed 1,709, or 20 if each large group of them had a centroid of its own.

| Random reads of 512 bytes | A second | CPU µs each |
|---|---|---|
| `mmap` | 15,000 | 19 |
| `pread` | 22,000 | 12 |
| io_uring, 32 at once | 69,000 | 3.6 |

The disk's host may have cached these. At 200,000 queries a second, each of 192 replicas would need 52,000.

## What failed

- Reading every contender in the first round would take 1.5M reads a second on each replica.
- Proving recall without reads. Nine bits leave 20 places in doubt, and only ten may be wrong. Setting four of the tally's misses aside cost 20% more CPU, and even 12 bits needed more than four in 9% of queries.
- Rounding float32 to float16. Among duplicates, 23% of answers fell under 0.95.
- Storing the codes. Copying their 200 bytes takes longer than computing them.

## The design that we would build

Replicas keep nine bits, and return estimates with bounds. The gateway fetches exact scores for the hits near the last place, from any copy, and answers once the ranges separate. One fetch always sufficed.
Exact rows stay in memory wherever they fit. The build is split over machines.

Two things stand in its way. That fetch is a second round for every request, and p99 is already 33 of 40 ms. And a `count` under 200 must be the head of the answer for 200, which estimates give only roughly: the first ten had a mean recall of 0.995, and of 0.82 among duplicates. Scoring whole answers exactly takes 244 reads.

The design as a whole was never run. Neither were real embeddings or failing disks.
