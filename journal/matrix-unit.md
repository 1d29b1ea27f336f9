# Sweeps on Intel's matrix unit

`experiments/amx_scan/scan.cc` scores every item at 8 bits with AMX. These are µs a query on 32 busy Emerald Rapids cores, seed 7720413: medians of five turns, without planning, or the prototype's replies.

| Catalog | Queries in a pass | 0.5.0 | AMX | Gain (worst) |
|---|---|---|---|---|
| Reference, 2M | 32; 64; 128; 256 | 1,183; 963; 751; 633 | 1,249; 784; 635; 599 | 0.91 (0.89); 1.23 (1.09); 1.18 (1.10); 1.04 (1.03) |
| Reference, 40M | 32; 128; 256 | 15,211; 8,212; 6,989 | 32,445; 10,860; 9,560 | 0.47 (0.43); 0.76 (0.74); 0.75 (0.70) |
| `no-structure`, 2M | 128 | 1,988 | 615 | 3.23 (3.15) |
| `creators` | 128 | 1,826 | 623 | 2.93 (2.83) |
| `unlike-queries` | 128 | 1,385 | 608 | 2.30 (2.22) |
| `heavy-norms`, where it skips no tile | 128 | 255 | 538 | 0.47 (0.44) |

It missed no item in 1,024 queries of each, or 512 at 40M. We expected 5 ns for a product of 16 × 16 × 64, and measured 9 to 17 without finding why. That makes a floor of 3.8 to 5.3 ms at 40M, not 1.7.
In single runs at 2M, holding 32 items in registers took 546 µs, four accumulators 621, and two in turn 585.

So the looks stay, and only sweeps should use the unit. `search/codes/matrix_unit.cc` does that, and its test compares it with a scalar loop.
On four shared cores at 2M, seed 55021, in five turns of passes of 128, where equal programs differ by up to 6%:

| Change | µs | Gain (worst) |
|---|---|---|
| None | 548 | |
| `prefetcht0` for rows, alone. On Zen 5 it gained 1.00 to 1.10, as a load took 165 ns after `prefetcht1` and 3 after it. | 549 | 1.00 (0.98) |
| AMX for the same sweeps | 517 | 1.08 (1.03) |
| With a sweep priced at 70 lines, not 210, which we took | 489 | 1.13 (1.12) |
| At 45 | 497 | 1.14 (1.10) |
| At 45, and fetching priced double | 481 | 1.16 (1.08) |
| At 25, likewise | 498 | 1.11 (1.06) |

At 40M, scaled from 8 shards of seed 90417, the scan took 6,581 µs. `prefetcht0` gained 1.02 (0.91), and the unit 1.08 (0.94). On `creators` at 1M items the unit cut 834 µs to 432, a gain of 1.97 (1.83).

The other hard cases, short passes and a running cluster have not been timed with it.
