# What a feed gained in a running cluster

The changes were each measured in a lab, on a crowded Zen 5 machine. This entry has what they gave together on quiet machines of 32 Zen 3 cores, which have only AVX2.
All runs are `bench/run --feed` at 2M float32 items: 64 shards, three copies in four processes, one gateway, streams.

## Against 0.7.0

481b4d8b and 02a179ec took turns on one machine, with seed 8812047. A full run has the writes, a rollout and a killed replica. Its rate rose by a quarter after a success, and fell by a fifth after a miss.
The checker passed 10,020 answers of each full run, with a worst recall of 0.999, and none refused a request.

| Turn | In time for 10 s | Peak | Replicas, µs | Gateway, µs | Full run | Sustained | p99 of the worst 10 s, ms | Stolen in it |
|---|---|---|---|---|---|---|---|---|
| 0.7.0 | 1,680 | 2,690 | 8,930 | 2,200 | 800 | No | 51.2 | 0.2% |
| Now | 2,710 | 3,696 | 6,430 | 1,390 | 1,900 | No | 48.1 | 1.5% |
| 0.7.0 | 1,910 | 2,868 | 8,410 | 2,050 | 640 | Yes | 31.0 | 0.1% |
| Now | 2,490 | 3,688 | 6,450 | 1,430 | 1,520 | Yes | 38.4 | 2.7% |
| 0.7.0 | 1,610 | 2,753 | 8,700 | 2,180 | 800 | No | 74.8 | 1.1% |
| Now | 2,710 | 3,973 | 6,090 | 1,360 | 1,900 | No | 47.4 | 1.0% |

So the sustained rate is 2.4 times what it was, and an answer takes 1.39 times less CPU. The goals were 5,000 a second and 2.5 times less.

Plain requests kept their cost. 481b4d8b and b35d2d80 took three turns each at `bench/run --hosts 4 --rate 10000 --seed 2186726952 --seconds 30 --sample 2000`, and all six sustained it with the checker clean.
They took 2,242 to 2,309 µs a request before, and 2,227 to 2,278 after. That is below the peak, where spare time goes into shorter passes.

## After the work on masks, hits, planning and the tail

481b4d8b and 9b51a12f took turns on one machine, with seed 6120937. The feed's trials have no writes or faults, and their answers are not checked. The plain runs are as above, and the checker passed 2,004 answers of each.

| Turn | In time for 10 s | Peak | Replicas, µs | Gateway, µs | Stolen at the peak | Plain at 10,000/s, µs |
|---|---|---|---|---|---|---|
| 0.7.0 | 1,410 | 2,376 | 9,670 | 2,320 | 3.8% | 2,204 |
| 9b51a12f | 3,510 | 4,712 | 4,810 | 1,090 | 1.7% | 1,980 |
| 0.7.0 | 1,680 | 2,622 | 8,960 | 2,220 | 2.1% | 2,186 |
| 9b51a12f | 4,560 | 7,273 | 3,170 | 870 | 0 | 2,181 |
| 0.7.0 | 2,180 | 3,090 | 7,730 | 1,980 | 0.2% | 2,274 |
| 9b51a12f | 3,830 | 5,482 | 4,260 | 1,000 | 0 | 2,159 |

By the medians an answer takes 2.1 times less CPU, and 1.8 times less in the last pair, which was the quietest. The peak of 7,273 had a p99 of 196 ms, so its passes were fuller than the others'.
[feed-tail](feed-tail.md) has the sustained rate.

## On the way

These are single runs with seed 460913. Each pair of rows with one letter shared a machine. Machines differ by a tenth, so compare only those.

| Machine | Commit | What it has | Peak | Replicas, µs | Gateway, µs |
|---|---|---|---|---|---|
| A | 615bd25d | The speed of 0.7.0 | 3,152 | 7,700 | 1,870 |
| A | eab59d5d | [The ladder](ladder.md), and [a feed is not costly](usual-work.md) | 3,763 | 6,160 | 1,450 |
| B | fc1e5a20 | Also [masks](masks.md), and [lists by language](parts-of-the-catalog.md), probably dealt in runs | 3,484 | 6,740 | 1,470 |
| C | 558c4e34 | Also [one copy of the rows](smaller-rows.md), dealt at random | 2,803 | 8,910 | 1,520 |
| D | aaa71a66 | Two copies of the rows, no lists by language, 3.9% stolen | 3,259 | 6,870 | 1,440 |
| D | 4b6ad5fc | One copy, 3.3% stolen | 2,995 | 7,860 | 1,560 |

## Wrong guesses

- **That the gains at 40M would show at 2M.** There the search halves. At 2M a request for 1,000 items goes so deep into a small catalog that its cost is by the hit: it tests 23,000 rows, whichever bars it has.
- **That lists by language always help.** At 2M they raised the rows to 34,000 and strict rounds from 6% to over 14%. They also seem to have tipped the build into dealing by runs, which has no ladder.
- **That B was slow only for those runs.** Forcing it to deal at random, in C, was the slowest of all, since that commit also had the smaller rows.
- **That a lab predicts a cluster.** On machine D the lab, with 16 threads, priced one copy of the rows at 1% more, and the cluster at 14%. With lists by language the lab said 38%. So the rows at 8 bits came back.

## What is left

The first two changes gave nearly all of the gain in CPU that these runs can show. The replicas still take four fifths of it, and the next step is to test and score fewer rows for each item of the answer.
At 1,900 a second the whole run's p99 was under 40 ms, and only its worst 10 s were not. Which event causes that was not established.
