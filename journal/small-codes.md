# Small codes, and scanning everything

> The index against which this was measured is gone: [search.md](../docs/concepts/search.md) has what replaced it.
> The last commit with the code, and with any experiment named here without a commit, is 5724c97.

## The problem

Replicas spend most of a request's CPU. The product probes about 5% of the catalog, and first sieves it
by a head of about 48 dimensions at 8 bits ([scan.md](scan.md)). Two other designs looked attractive:

- Codes of 4 or 2 bits for all 128 dimensions, with re-scoring. They take less memory and bandwidth.
- A full scan of such codes. It needs no assumption about how scores are spread within a list.

## What we built

`experiments/small_codes`, at commit 842eba3 and for the index of that time, is a second replica, which answers the product's own requests:

```sh
./dev build small_codes_lab
build/bin/small_codes_lab EXPORT INDEX --depth 4 --surplus 1.2 --from-file --repeats 3
```

It codes each item's residual at 8, 4 or 2 bits, with a factor for each item that makes the estimate
unbiased. An item is re-scored if its estimate, plus a margin of some standard deviations, reaches the
threshold. The AVX-512 kernel works on 64 items by 4 queries at a time. It unpacks codes in registers
for `vpdpbusd`, or at 2 bits can look up pairs of dimensions with `vpermb`. Re-scoring uses the product's
12-bit rows, or ("from file") the float32 rows alone, which then have to be in the page cache.

The full scan is the same with every list probed. It gets the planner's threshold and the precision of
residuals for nothing, and pays for a visit to each list.

Figures are replica CPU for a request, summed over 64 shards, in batches of 1,000 and from cold caches.
The machine (Zen 5, 6 of its 32 cores) was shared and busy, and one design's time moved by a fifth or
more between runs. So the product takes a turn on each shard beside each variant, and the ratios are of
those pairs. Recall is against exact search.

## The margin

The reference workload at 2M items, 5,000 queries. A cell holds items re-scored, and the worst recall.

| Margin | 8 bits | 4 bits | 2 bits |
|---|---|---|---|
| 0.5 | 408, 0.980 | 448, 0.955 | 642, 0.850 |
| 1 | 411, 0.980 | 486, 0.970 | 829, 0.910 |
| 1.5 | 414, 0.980 | 528, 0.980 | 1,080, 0.950 |
| 2 | 417, 0.980 | 574, 0.980 | 1,403, 0.975 |

All that follows uses 2, where each variant matches the product's 0.975. Smaller margins saved about 5%
of the CPU or less.

## Bits, with probing

At 2M, three runs of 5,000 queries (640 for the small batches). At 40M, one run of 2,000.

| First sieve | Bytes an item | 2M: µs | Ratio | Re-scored | Ratio in batches of 64 | 40M: ratio | Re-scored |
|---|---|---|---|---|---|---|---|
| Head at 8 bits (kept) | 256 | 87–97 | 1 | 3,264 | 1 (238–265 µs) | 1 (1,088–1,245 µs) | 20,181 |
| 8 bits | 340 | 106–117 | 1.21–1.23 | 417 | 1.51–1.62 | 1.50 | 521 |
| 4 bits | 276 | 100–111 | 1.15–1.16 | 574 | 1.19–1.22 | 1.40 | 800 |
| 2 bits | 244 | 112–116 | 1.23–1.25 | 1,403 | 1.14–1.19 | 1.44 | 3,009 |
| 2 bits by lookup | 244 | 109–123 | 1.26–1.30 | 1,397 | 1.06–1.11 | 1.38 | 2,992 |
| 8 bits, from file | 148 | 149–164 | 1.70–1.72 | 451 | | 1.56 | 576 |
| 4 bits, from file | 84 | 159–181 | 1.83–1.88 | 620 | | 1.54 | 885 |
| 2 bits, from file | 52 | 235–242 | 2.59–2.65 | 1,505 | | 1.96 | 3,316 |

Bytes are counted from the layout, without padding. "From file" needs 512 more in the page cache, and
about 9 µs more at the gateway at 2M. With a shard lost, the ratios at 2M were 1.20, 1.13, 1.24 and 1.30
for the four codes, and the worst recall was unchanged (one run).

At 40M the depth, 4.4, was set by us and not calibrated. Every row's worst recall there is 0.955, and at
depth 4.0 it was 0.940, so probing sets it and the codes do not.

## The full scan

One run each. The product's time is the range over that run's four pairs.

| Catalog | Product, µs | It scans | 8 bits | 4 bits | 2 bits | By lookup | Worst recall: product, full scans |
|---|---|---|---|---|---|---|---|
| Reference, 2M (3,000 queries) | 100–103 | 4.6% | 1,181 | 1,168 | 1,183 | 1,096 | 0.980, 0.985–0.990 |
| Reference, 40M (one batch of 500) | 1,171–1,370 | 6.3% | 18,397 | 17,646 | 19,198 | 15,665 | 0.955, 0.980–0.990 |
| No structure, 200,000 | 304–319 | 100% | 166 | 164 | 206 | 221 | 0.980, 0.980–0.985 |
| Heavy-tailed lengths, 200,000 | 83–93 | 4.7% | 304 | 298 | 274 | 325 | 0.980, 0.980–0.990 |
| Duplicates, 200,000 | 251–273 | 1.4% | 470 | 490 | 438 | 460 | 0.990, 1.000 |

It re-scores about as many items as probing with the same codes.

## Hard cases, with probing

200,000 items, one run of 5,000 queries. A cell holds the ratio, and items re-scored. No worst recall
was under 0.98.

| | Product | 8 bits | 4 bits | 2 bits | By lookup |
|---|---|---|---|---|---|
| No structure | 1; 62,424 | 0.53; 329 | 0.56; 632 | 0.72; 3,350 | 0.69; 3,331 |
| Heavy-tailed lengths | 1; 10,102 | 1.09; 1,235 | 1.06; 1,290 | 1.07; 1,498 | 1.20; 1,496 |
| Duplicates | 1; 2,717 | 0.92; 2,683 | 0.95; 2,685 | 0.96; 2,689 | 0.94; 2,689 |

The last two rows are ties: a second pass at a margin of 3, which does more work, read up to 8% lower.

Without structure the product loses by half. All dimensions matter alike, so a head of 64 lets a third of
the catalog through. Small codes are not the cure, since 8 bits do as well. The build now makes the
head the whole vector when the spectrum is flat. In `search_lab` that took the replicas from 296 and
344 µs to 172 and 163 µs (two runs each), for 24% more memory. It was tried on this case alone.

## The choice

Probing stays, and so do heads at 8 bits.

- A full scan costs 11 times as much at 2M and 12 to 15 times at 40M. It wins only where probing leaves
  nothing out.
- In deep batches the limit is arithmetic, and an unpacked 4-bit code takes the same multiplication as an
  8-bit one. Leaving dimensions out saves multiplications. Leaving bits out does not.
- Small codes save memory only if the 12-bit rows go too. If a replica's own memory ever becomes the
  limit, 4 bits from file is the one to take: a third of the memory, for 1.5 to 1.9 times the CPU.

## Wrong guesses

- We expected small codes to win in small batches, which wait for memory. They come closer, and still
  lose: 2 bits with their factor are 36 bytes, against the head's 48.
- We expected lookups to be up to twice as fast, since one covers two dimensions. Each needs an addition
  as well, and they came out between 16% faster and 12% slower.
- We expected 2 bits to fail on duplicates. Near copies have lists of their own, so their residuals are
  tiny, and every design re-scores the same 2,700.
- Our first run at 40M timed the designs one after another, and showed 4 bits 7% ahead of the product.
  The machine's load had changed between them. In pairs, at a greater depth, 4 bits are 40% behind.

## Not measured

Product quantisation with learned codebooks, small codes for the head alone, AVX2, float32 rows that
have to come from disk, and any of this on a cluster. The variants had far less tuning than the
product's scan, so a gap of 15% might close.
