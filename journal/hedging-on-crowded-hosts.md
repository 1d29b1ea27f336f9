# Hedging on crowded hosts

## The problem

[The fleet of 40M items](first-feed-fleet.md) sustained no rate of a feed's traffic. At 20,000 a second its replicas were half idle, and 11% of answers were late all the same. The slowest 1% waited 20 ms for a hedge.
So we suspected our own rules: a patience that grows with the tail, a spent budget, a slow second hedge, and the choice of a copy.

**We changed none of them.** The best rule that we found cuts a tenth to a third of the late answers in rows of 16. It gains nothing in rows of four, which had a third as many late answers on the same machines.

## The simulation

`experiments/tail/crowded.cc` uses the real `Patience`, `HedgeBudget` and `PeerShare`. Unlike [the storms' simulation](hedge-storms.md), it has clients and look-ups, and its gateways pay for each packet and lose their cores too.
A core is stolen in bursts of about 3 ms on the mean, and up to 60. It has no admission, no later rounds, and no client that avoids a slow gateway. We fitted it by hand.

| p50 and p99 in ms, and late | On machines | Simulated |
|---|---|---|
| 16 sets of 12, at 20,000 a second | 25, 81, 11% | 25, 79, 13% |
| The same, at 55,000 | 34, 104, 14 to 55% by phase | 31, 92, 24% |
| 4 sets of 12 on quieter hosts, at 18,000 | 1.8% | 18, 48, 2.4% |
| The same, at 25,000 | 26, 62, 7 to 10% | 21, 53, 4.5% |

These are the percentages of late answers, with each change alone. We tuned on seeds from 1, and this is seed 11, or 11 to 13 for four sets. Differences under a twentieth are noise.
Four sets are `SETS=4 GATEWAYS=14 PASS=3.6 QUERY=0.2 GAP=1.5 STOLEN=0.055 BURST=2.5 UNEVEN=0.2 GSTOLEN=1 SEEDS=3`, and `RATE` is in thousands.

| Change | Switches | 16 sets, 20,000 | 55,000 | 4 sets, 18,000 | 25,000 |
|---|---|---|---|---|---|
| None | | 13.2 | 23.5 | 2.4 | 4.5 |
| No budget | `FREE=1` | 12.3 | 24.4 | 2.4 | 4.5 |
| Replies earn and forfeit twice as much | `EARN=2` | 12.3 | 23.5 | 2.4 | 4.6 |
| Hedges leave a fifth sooner | `WAIT=0.8` | 15.8 | 25.3 | 2.8 | 4.7 |
| That, with no budget | `FREE=1` too | 11.7 | 23.3 | 2.3 | 4.9 |
| That, and the frame that lost is cancelled | `CANCEL=1` too | 17.2 | 31.2 | **2.1** | **3.6** |
| Cancelling alone | `CANCEL=1` | 13.8 | 23.3 | 2.3 | 4.0 |
| Sooner the more a set has saved | `GRADED=2` | 13.2 | 23.4 | 2.5 | 5.4 |
| A second hedge after 0.6 patiences | `AGAIN=0.6` | 14.3 | 24.3 | 2.4 | 4.4 |
| Two copies at once, with cancelling | `TWICE=1 FREE=1 CANCEL=1` | 28.7 | 92 | 3.0 | 56 |
| Look-ups go to two copies | `LOOKUP2=1` | 13.0 | 23.9 | 2.4 | 4.4 |
| Gateways know the most stolen hosts | `ORACLE=1` | 13.2 | 23.7 | | |
| They know each pass, and take the shorter of two | `SHORTEST=1` | 15.0 | 28.6 | 2.5 | 4.4 |
| Later while most of the round is unanswered | `SLOPE=1.6 LENIENT=2 PASSES=99` | 12.8 | 23.3 | 2.4 | 4.4 |
| That, and sooner for its last frames | `SLOPE=1.6 LENIENT=2` | 12.5 | 22.2 | 2.3 | 4.6 |
| [By the round](#hedging-by-the-round) | `BUILT=1`, with the patch | **11.1** | **21.2** | 2.5 | 4.5 |
| *No reply is 100 ms late* | `STRAGGLERS=0` | 11.2 | 21.1 | 1.9 | 3.4 |
| *Nothing is stolen from gateways and clients* | `GSTOLEN=0.01` | 0.8 | 1.9 | 0.1 | 0.5 |
| *Only they lose time, and no reply is held back* | `GSTOLEN=140 STOLEN=0.001 STRAGGLERS=0` | 4.9 | 7.1 | | |

**In the simulation, the tail comes from the hosts that a request must pass through.** A stolen replica has copies, and today's hedges deal with it. A request has one gateway and one client, and needs several of their threads in turn.
A stall there also shows as a wait for a hedge or for the network, which is why we had blamed the replicas' side. The simulation assumes that those hosts stall as the replicas' do, and that gateways lose 1.4 times as much in rows of 16. **No trial on machines has tested this.** One with gateways and load on unshared hosts would.

- **The budget is seldom spent.** It delays 2.5% of frames in rows of 16, and 0.5% in rows of four. Hedging sooner under that budget empties it, and then a true straggler waits four patiences.
- **Idle replicas do not make hedges free.** In rows of 16, packets swamp the most stolen gateways, and we charged a cancellation two. In rows of four, each hedge lengthens a long pass for everybody.
  Without cancelling, two copies at once had 9.5% late for 11.3 at 20,000 on seed 1, and 31% for 21 at 55,000.
- **The choice of a copy is not the limit,** [as before](choosing-by-latency.md). We suppose that the shorter pass loses because it prefers hosts that are idle for being shunned.

## Hedging by the round

A round's frames leave together, so the others tell whether one is late by itself. `experiments/tail/by-round.patch`, against b0088471, gives a frame from 0.65 patiences if it is the last of 16, to two if none is answered.
It goes below one patience only while that is over three usual passes, and replies then earn up to twice as many hedges. Without that condition, 4.7% late became 4.9 to 5.4% in a quiet simulated fleet near its peak.
With it, two sets of 16 near their peak still had 19.3% late for 17.6, when all replicas lost speed now and then.

`experiments/tail/side_by_side.py` ran both builds' gateways at the same time, on one cluster of 16 sets of three. It had a feed's requests over 200,000 items with seed 4471, and eight crowded Emerald Rapids cores.
Each replica was pinned beside a thief. Every reply was held for 2 ms (`tunnel.patch`), and 1% for 100 more. Each gateway got 150 requests a second, for 40 to 50 s.

| Stolen | Late, as it is | With the patch | p99 in ms | Frames hedged |
|---|---|---|---|---|
| 20% | 6.6% | 5.7% | 63, 62 | 14%, 16% |
| 20% | 5.0% | 4.0% | 58, 55 | 14%, 17% |
| 20% | 11.3% | 8.8% | 69, 68 | 13%, 16% |
| 10% | 4.1% | 2.7% | 55, 50 | 12%, 14% |

Two shorter runs with 12% stolen had 1.6% with both, and 0.9% against 0.6. Side by side, each build bears half of the other's hedges, which hides their cost. Runs that took turns, at 500 a second and in overload, differed more by the machine's other work than by the build.

On 48 separate Zen 5 replicas in four sets, half of 14 gateways had the patch for 15 s at each rate. Of their answers, 2.5% took over 35 ms at 18,000 a second, against 2.4% without it. At 25,000 it was 8.1% against 8.4.
So it is not in the product. It would add two rules for a gain that shows only in wide rows, and it brings none of the crowded runs under 1%. It passed the scatter's unit tests, and was not run against the fault tests.

## What is left

- **Cancelling, with sooner hedges,** is the only option that helped rows of four, by an eighth to a fifth. It needs a new section in the frames, harms wide rows, and was not built.
- **Fewer threads on a request's way through its gateway** should gain more than any hedge, if the simulation is right.
- **Admission was only read.** It takes each set's best copy, which among twelve hardly queues. So the refusals at 100,000 a second probably came from the gateways' own waits, and not from the replicas. [A longer target](idle-cores-refuse.md) has given more answers before, and fewer in time.
