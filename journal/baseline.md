# The baseline

The baseline is commit `6fd881670f985aa35e33542d7cc0eacc4ee8ea97`: an early commit that serves the main job end
to end and has `bench/run`. It scans every probed item whole at 8 bits, ticks every 6 ms, and lets a rollout use every
core. It also has faults that later commits fix, among them a broken recall floor on heavy-tailed lengths. It was not
shown to sustain 20,000 requests/s.

The comparisons below ran the two commits in turn, three times each, on a fresh 32-core virtual machine: 2M items,
64 × 3, streams, one replica killed in a rollout. The checker passed every run.

## A fixed 50,000 requests/s, with three cutovers

`bench/run --seed 7101 --rate 50000 --cutovers 3`. Neither commit sustained it. The processor's model was not recorded.

| | Baseline | `c6e859a`, with the three sieves |
|---|---|---|
| CPU µs for each request sent | 364, 412, 370 | 340, 364, 354 |
| Refused | 59%, 39%, 49% | 29%, 25%, 28% |
| CPU µs for each request answered, derived | 881, 671, 720 | 478, 487, 493 |
| p99, ms | 860, 598, 322 | 438, 494, 412 |

This run is what led to [quiet-rollouts.md](quiet-rollouts.md).

## The search for the highest rate

`bench/run --seed 7102 --budget 7`. This machine had an older EPYC without AVX-512 VNNI, and its cores waited from
39 to 1,229 s for their host in each run. Each search fitted only one or two full runs, and 0 means that none held.

| | Baseline | `607e4f7`, with quiet rollouts |
|---|---|---|
| Sustained requests/s | 0, 0, 0 | 0, 0, 5,650 |
| Best 5 s trial | 2,390, 16,100, 10,000 | 22,800, 2,390, 8,780 |
| Seconds for the rollout | 21 to 27 | 56 to 89 |
| Worst recall | 0.950 | 0.980 |

The noise is larger than any difference, so this shows no gain in rate. It does show the price of quiet rollouts,
which take over twice as long under load, and that an AVX2 machine on a contended host is far from our headline.

## A fixed 100,000 requests/s, with the second index format

`bench/run --seed 93266 --rate 100000`, twice, both times on machines without AVX-512 VNNI. Neither commit came near that rate, so
CPU for each request sent says nothing. The second machine's cores waited up to 647 s for their host.

| | Baseline | `3317c61` | Baseline | `ca19b6e` |
|---|---|---|---|---|
| Refused | 67%, 62%, 62% | 37%, 35%, 34% | 83%, 77%, 67% | 64%, 43%, 27% |
| Median, ms | 84, 103, 106 | 32, 32, 32 | 61, 129, 129 | 32, 32, 31 |
| p99, ms | 167, 709, 228 | 54, 94, 133 | 184, 918, 623 | 50, 49, 114 |
| CPU µs for each request sent | 212, 222, 222 | 225, 229, 225 | 138, 158, 207 | 141, 200, 233 |
| Seconds for the rollout | 28, 24, 27 | 196, 171, 141 | 32, 30, 29 | 104, 139, 166 |

## A fixed 30,000 requests/s

The same seed, on another machine without VNNI, at a rate that it could hold. Its cores waited under 14 s for their host.

| | Baseline | `93c9faa` |
|---|---|---|
| Sustained | No, no, no | Yes, yes, no |
| Refused | 314,720, 156,340, 224,447 | 0, 0, 0 |
| Median, ms | 32, 33, 31 | 17, 17, 19 |
| p99, ms | 901, 725, 455 | 28, 29, 33 |
| Worst 10 s p99, ms | 979, 942, 582 | 29, 32, 83 |
| CPU µs for each request sent | 647, 681, 665 | 493, 485, 531 |
| Seconds for the rollout | 28, 25, 24 | 57, 59, 65 |

None of these machines had the processor that the headline figures are from, so the two commits have never been compared on it.
