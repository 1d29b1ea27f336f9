# The tallied scan with AVX2

## The problem

The kernels of the [tallied scan](tally-scan.md) lean on what AVX-512 has and AVX2 lacks: logic of three inputs, shuffles across 64 bytes, and compression.
Zen 3 is common, and the portable kernels took 7,000 µs a query at 2M, where 0.5.0 took 1,000.

## Options

The costs are counts of operations, for a tile and 128 queries at 40M items: about 30 lines a look, and 150 pairs to sieve. Only the options in bold were built.

| Part | Option | Cost |
|---|---|---|
| Counting | Full adders, as in 0.5.0 | 5 operations for half a line |
| | **Bits in twos, held as one bit and whether the other is the same** | About 4.2. The first level takes its twos from one operation on two lines. |
| A lane's bar | The whole table of 128 depths | 8 shuffles for half a line |
| | **The 32 depths up to the query's deepest lane** | 2. A lane that lies higher counts as that deep, which only passes more. |
| The sieve | Pairs side by side, as with AVX-512 | 15 to 20 cycles a pair, since a shuffle reaches only a quarter of a line |
| | Transposing all bits, as in 0.5.0 | 2,200 cycles, and 5 a pair |
| | Transposing bytes alone | 1,000, and 8.5 a pair |
| | **That, and one trade of bits, so that a byte has four whole codes** | 1,000, and 5.5 a pair. The trade runs on the units that shuffles leave idle. |
| Listing | **A table of each byte's bits, for words and then for the plan** | No branch on the data |

The circuit is that of Demenkov, Kojevnikov, Kulikov and Yaroslavtsev (2010). [B1300](bugs/B1300-an-answer-depended-on-its-crowd.md) has since replaced the 32 depths by 48 that are fixed for each shape, and [scan-limits.md](scan-limits.md) has what binds these kernels.
