# Three sieves in place of one scan

> The scan by sieves is gone: [search.md](../docs/concepts/search.md) has what replaced it.
> The last commit with the code, and with any experiment named here without a commit, is 5724c97.

## The problem

A request probes about 90,000 items. We planned on one cycle an item, which AVX-512 VNNI allows on paper,
and so on 30 µs. The first scan took 190 µs, on a busy machine. A loop of nothing but `vpdpbusd` took
0.85 ns for an item's worth there, while memory gave 19 GB/s a thread. So arithmetic was the limit, and
not memory as we had assumed: the cure was fewer multiplications, not smaller codes.

All figures here are replica CPU for a request at 2M items, in batches of about 1,000, on a machine busy
with other work. They moved by a quarter between runs, so we steered by profile shares.

## Options

| Design | µs | Mean misses | Commit |
|---|---|---|---|
| All 128 dimensions at 8 bits, in blocks of 16 items | 190 | 0.96 | `e8434f6` |
| 32 dimensions first, and the rest for blocks that may hit | 127 | 1.07 | `64f27ff` |
| 32 first, the rest for single items, a scale for each item | 110 to 130 | 0.66 | `d7e12be` |
| The same with a scale for each list, so that the sieve compares integers | 92 | 0.70 | `b266440` |
| The same with 48 dimensions first (kept) | 78 to 89 | 0.60 | |

After a rotation to the principal axes, the first 32 dimensions carry 75% of the variance of a score
within a list, and 48 carry 83%. An item goes on only if its head, plus about three standard deviations
of its tail, reaches the threshold. With 32 dimensions 6,900 items go on, and with 48 dimensions 3,800.
The build picks the head's width from the catalog's spectrum, and at most half, or
all of the dimensions where the spectrum is flat.

We had calculated that a margin of 2.8 standard deviations would lose nothing. It lost a great deal: an
item's length moves its head and tail together. At 2.5 or so, 317 of 60,000 queries broke the floor. The
margin is now tied to the calibrated depth.

## Why 12 bits

By our calculation an 8-bit score errs by 0.0006 of |user| × |item|, and about 0.0007 for the unluckiest items. The
checker allows 0.005, which is too near for 40 million scores a second. Flagging the unlucky items for a
float32 round sent first 2% and then, after the rotation, 36% of queries round again. Four more bits, read
only for the 400 or so items that reach the last sieve, end that, and leave the whole allowance of misses
to probing. The query travels at 12 bits too, which is 192 bytes for each shard in place of 256.

An item takes 256 bytes of memory at 128 dimensions: 48 for the head, 192 for the row, 16 for its id.
Rows of 16 bits would not have fitted two generations of 40M items into 420 MB a replica.

## The compiler

GCC 14 copied each of the 16 sums of a tile twice in every step, and spilled some. Clang 22 compiled the
same source cleanly. None of the optimiser flags that we tried helped, nor inline assembly alone, nor a barrier alone.
The instruction as inline assembly together with a barrier after the loop did. It is the one place with
an instruction-set branch.

[choosing-lists.md](choosing-lists.md#the-sieves) has the later changes to these sieves.
