# Replicas choose their own lists

> The choice of lists by replicas is gone: [search.md](../docs/concepts/search.md) has what replaced it.
> The last commit with the code, and with any experiment named here without a commit, is 5724c97.

## The problem

The gateway named each list to scan in 8 bytes. At 40M items that was 95 to 290 kB a request, and on small virtual
machines bytes cost more than arithmetic. At 2M, parsing, sorting and setting up a probe took a replica about 23 ns.
Leaving lists early ([lengths.md](lengths.md)) makes each visit shorter, and so that overhead matter more.

## Options

| Design | Bytes a request, 2M and 40M | Gateway µs, 2M and 40M |
|---|---|---|
| The gateway lists the probes (commit 842eba3) | 21,000 and 288,000 | 16 and 429 |
| The same in 3 bytes a probe | About 18,000 and 50,000, on paper | |
| **The gateway sends a threshold and a depth, and replicas score their own centroids** | 22,000 and 23,000 | 10 and 95 |

Every centroid is now scored twice, which costs the replicas 5 µs at 2M and 60 at 40M. In return the gateway needs only
the few hundred best lists and a sample of the rest. A sample of 1,024 gave the same thresholds as the whole table.
A replica puts 16 queries in the lanes and goes through its centroids, so the visits come out by list with no sorting.
All shards get the same bytes, written once. A request reaches all 64 where it reached 52, which under load costs no frame.

Planning is still linear in the lists, which grow with the catalog to the power 0.85. At 40M both scorings together are a
fifth of a request.

## The sieves

- A head is now 64 dimensions, so a tail is one cache line, and the second sieve adds it to the head's sum. Candidates
  fell from 3,500 to 1,850 a request.
- Heads and centroids have 7 bits. AVX2 then multiplies four dimensions in three instructions without overflow. On a Zen 5
  held to AVX2, a request's search went from 30 + 123 µs to about 21 + 105. Our first version was no faster than the old one:
  the library summed pairs with three shifts, and the compiler spilled the sums.

These made no difference that we could tell from noise, in three alternating runs each: prefetching 5 strips ahead in place
of 2, prefetching the queries, smaller batches of candidates, starting the sums at the bar, tiles of 8 queries, and unrolling.
With both threads of a core busy, the heads take about 0.3 ns an item, which is near the multiplier's limit.

## 40M items on one machine

We expected 32 cores to carry 25,000 requests/s, from the cost in full batches. They carried 5,000, and late. A wave of a hundred queries already
touches nearly every list, so each wave reads 2.7 GB, and the machine's memory bandwidth sets the pace.

Admission then refused nine requests in ten, and we took that for a limit that had trapped itself in small batches. Lifting every limit for a trial each 8 s did
not help, and was not kept. With no scan split over threads as well, the limit stayed off, and 10,000 and 20,000/s were answered with medians of 43 and 84 ms.
So the refusals were right. Smaller heads, or splitting a scan by lists and not by queries, are what we would try next.
