# Hedge storms

## The problem

On separate machines, 2M items at 200,000/s had 0.1% late in quiet windows. But 39% of all late answers came in six bursts of 50 to 350 ms, which hit all 28 gateways at once while replicas loaded. The worst alone failed the run.

Each link saved six hedges, and earned 0.3 with any frame. With 16 copies that is 96 frames for a gateway, or 300 ms of its traffic. We had thought a second guard enough: no hedge goes to a copy that owes this lane two frames.
But a link carries about 18 frames a second there, so it hardly ever owes two.

## The simulation

`experiments/choice/storms.cc` has 28 gateways with the real `Patience` and `PeerShare`, 2 sets of 16 replicas that share passes, up to 47% stolen, round trips like the measured ones, and 1% of replies 100 ms late.
With the old rules and no trouble it hedges 9% of frames, as the cluster did. One of three troubles comes every 2 s. The figures are percentages of rounds over 33 ms, from three seeds of 8 s.

| Rule | No trouble | All packets wait 30 ms | A quarter of the replicas stop for 100 ms | All lose a quarter of their speed for 300 ms | 16 sets of 3, no trouble |
|---|---|---|---|---|---|
| As it was | 0.36 | 29.8 | 17.9 | 21.7 | 0.34 |
| A link saves 3 | 0.37 | 21.7 | 20.2 | 26.9 | 0.33 |
| A link saves 1.5 | 0.37 | 12.1 | 10.9 | 21.4 | 0.48 |
| Frames that are taken for lost need a budget too | 0.35 | 30.1 | 17.7 | 21.1 | 0.36 |
| Hedges wait 1.3 times as long | 0.81 | 25.9 | 17.3 | 17.1 | 0.49 |
| Hedges go to the quickest copy | 0.60 | 11.2 | 8.3 | 17.3 | 0.35 |
| A replica declines hedges while a pass takes 10 ms | 0.44 | 6.4 | 1.8 | 1.9 | 0.27 |
| One budget for a set, which saves 6 | 0.33 | 8.6 | 8.1 | 20.7 | 0.30 |
| It saves 3, and only timely replies earn, 0.2 each | 0.35 | 3.6 | 1.6 | 5.0 | 0.30 |
| That, and late ones forfeit 0.2 | 0.34 | 3.6 | 1.5 | 2.6 | 0.52 |
| Or 0.5 | 0.42 | 3.5 | 1.5 | 2.4 | 0.90 |
| A set earns 0.05, and gets back a hedge that wins | 0.45 | 4.6 | 3.3 | 5.8 | 2.71 |
| **Built: ±0.25, saving 2 and 0.4 for each frame in flight** | 0.33 | 3.5 | 1.5 | 3.4 | 0.41 |
| That, and a replica is told to drop the frame that lost | 0.22 | 2.5 | 1.1 | 1.5 | 0.33 |

So there were two causes. Savings made the first surge, and earning by any frame kept 30% of extra load on replicas that had no room for it.
Savings grow with the frames in flight because a lone gateway has about seven at a copy that stops. That part is reasoned, and was not measured by itself.

Declining at the replica did about as well, but needs a limit in ms for each catalog, and a change of the frames.

## Hedging sooner

At 16 sets, the slowest 1% waited 17 to 23 ms for the hedge that answered. We suspected the patience. Under a budget by set, hedging a fifth sooner raised p99 from 28 to 33 ms, or to 29 with half as much budget again, and leaving out the allowance for queues changed nothing there.
With six copies at 72%, leaving it out tripled the late share. So both stay.

## Saving four

The built rule was played again with both savings, and with the fleet of 40M items: 56 gateways, and 16 sets of 12 at 35%. The switch is `BUILT=1`.

| Fleet | Saves | No trouble | All packets wait | A quarter stop | All lose speed |
|---|---|---|---|---|---|
| 2 sets of 16 | 2 | 0.33 | 3.4 | 1.5 | 3.1 |
| | **4** | 0.37 | 4.1 | 2.1 | 5.0 |
| 16 sets of 12 | 2 | 0.23 | 2.2 | 1.3 | 0.61 |
| | **4** | 0.06 | 2.3 | 0.67 | 0.56 |

So the simulation agrees with the machines that four suit wide rows. They cost the narrow, busier fleet up to 60% more late answers under trouble, which is still far from the storms' 18 to 30%.

## What is left

- That the cluster's bursts were such storms is shown only in this simulation. [Later trials on machines](forty-million.md) made storms by taking the budget away, and raised the savings from two to four.
- Dropping the frame that lost is the next gain, and is not built. An inquiry could name it in a section, which earlier replicas ignore, and the replica would let it expire. Its `kDropped` must then not count as a lack of room.
  It costs two packets for each hedge, which the simulation does not charge.
