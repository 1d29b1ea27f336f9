# Could the guaranteed scan cost half?

**No.** Our best prototype gained 1.20 at 40M items in passes of 32, and nothing in passes of 128. Buckets by random direction were slower than the scan that we have. So 0.8.0 worked on [what a feed adds to a plain search](feed-probe.md), and left the plain scan's design alone.

All of this is of 0.7.0 (481b4d8b), on four threads of a crowded Emerald Rapids, where differences under 10% are noise. The code is in `experiments/buckets/`.

## The problem

The scan is most of a fleet's CPU, and it looks at nearly every tile. Our guess was that much of that goes on items which are far from the query, and that a second copy of the codes, sorted by direction, could skip those.

The first half is true, but it bounds the gain. At 40M items:

| Cosine that an item needs | Share of the items | Of the work, in pure tiles | Of the hits |
|---|---|---|---|
| Under 0.4 | 0.6% | 8% | 76% |
| Under 0.5 | 4% | 23% | 96% |
| Under 0.6 | 13% | 44% | 99.8% |

Real tiles mix their lanes, so those that need under 0.49 take 45% of the work. Even if all others were free, the gain would be 2.2. It would be 1.4 at 2M items, and 4.6 at 400M.

## Options, by counting

Work is cache lines, plus 8 for a visit and 10 for a pair, for 256 queries on one real group. The count came within 4% of the product's own lines. The catalog of 400M was stood in for by 17M of its items.

| Gain in work | 2M | 40M | 400M |
|---|---|---|---|
| One copy in buckets, which loses 3% | 1.01 | 1.07 | 1.25 |
| One that loses 12% | 1.07 | 1.24 | 1.66 |
| Four that do, which move 1.7 to 2.4 times the memory | 1.08 | 1.37 | 2.09 |

These flatter buckets, since they take them to be equal in size and free to choose.

| Each alone, at 40M | Gain | Why not |
|---|---|---|
| The exact threshold, known in advance | 1.17 | It needs a second exchange. |
| A sample four times as large | 1.08 | Planning goes from 130 to 305 µs. |
| Chances of loss up to 0.08 | 1.10 | It broke the proof for counts under 200. With 64 groups, 24 to 71% of queries went round again. |
| Tiles of one list and one length | 1.24 | 128 groups leave too few items for that. |
| A map that is fitted to the dear queries | 1.00 | |
| Ternary or one-sided codes, or 256 to 1,024 axes | 0.62 to 0.95 | |
| Pure tiles, the exact threshold, and a loss of 0.28 for every item | 2.08 | It can be neither built nor certified. |

## The prototype

It keeps the product's groups, lanes and tiles. It stores signs apart from the low bits, and fetches a line only if a look will read it. It tests a pair by one line of 4-bit codes, in place of the sieve and the row at 8 bits.
It has no masks and sends no replies, which flatters it. These are medians of five or seven alternated turns, with the worst in brackets.

| Gain over the product | Passes of 32 | 128 | 256 |
|---|---|---|---|
| 40M: the product's µs a query | 10,944 | 5,278 | 4,668 |
| Fetching every line | 1.01 (0.97) | 0.98 (0.93) | 1.00 (0.83) |
| Fetching on demand | 1.17 (1.07) | 0.98 (0.94) | 0.96 (0.89) |
| And chances up to 0.08 | 1.20 (1.16) | 1.00 (0.96) | 1.07 (0.94) |
| And the exact threshold | 1.31 (1.25) | 1.07 (1.03) | 1.17 (1.02) |
| Four copies in buckets, against none | 0.78 (0.72) | 0.80 (0.74) | 0.70 (0.68) |
| 2M: the product's µs | 1,004 | 705 | 643 |
| Fetching on demand | 1.06 (0.95) | 1.16 (1.11) | 1.01 (0.96) |

At 400M only the prototype was run, at 91,800, 41,400 and 34,100 µs when it fetched every line. Fetching on demand gained 1.44, 1.08 and 1.00 on that, and with four copies in buckets only 1.20, 0.87 and 0.86.
The buckets did cut the visits from 703,000 to 310,000. But few queries share a bucket, so each visit waited about 400 ns for memory, where a shared one takes 60. They also passed several times the pairs that we had counted, and a quarter more places were padding.

Memory is not all that binds it. With every tile in the cache, the gains at 40M were only 1.70 and 1.36.

Against brute force, the worst of 8,192 answers at 2M had a recall of 0.995. On a slice of 40M it lost 44 of 98,147 hits, where its chances foretold 114. Among duplicates it lost 369 of 3.1M against 244, most of them in one query, probably as copies of one item.
On a catalog without structure it was 2.6 times as dear as dealing by runs, so the build keeps that choice.

## Wrong guesses

- We expected 1.4 from looser chances. Bars are whole numbers and the forecast needs a margin, which left 1.10.
- We expected signs alone to halve the traffic. Deep looks and pairs put two thirds of that back.
- Planning four tiles at once gained 3%.

## What follows

- **Do not build buckets,** at 40M or at 400M.
- **Fuller passes are the only factor of two** that we measured: 128 queries in place of 32. Wider rows with fewer copies give that, if the gateways' network allows.
- Fetching on demand would pay only [at 400M](four-hundred-million.md), in small passes. It should first be raced on Zen 5, and dropped if it gains under 1.3 there.

Nothing ran on Zen or with AVX2, or with filters or strict rounds. No second reader checked the prototype's argument for its recall. [Bolder bars](bolder-bars.md) later took up the looser chances, for long answers only.
