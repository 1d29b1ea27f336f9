# Refusing while cores are idle

## The problem

A machine of 32 Zen 3 cores happened to have 39% of its time stolen. Offered 2,200 feed requests a second, the cluster refused 77%, and in some seconds over 98% were refused or late, while 8 to 16 cores were idle.
Its answers took 38 ms at the median all the same. On separate machines with 6 to 15% stolen, a cluster that could answer 11,900 a second refused 18% of 8,000.

In overload the window is steered to as little as [3 ms of queueing](queueing-target.md). Two things counted towards that which no refusal shortens.

- **Planning** ([B3280](bugs/B3280-planning-counted-as-queueing.md)). A feed's group takes over 2 ms.
- **Waiting for a core to wake:** a worker's, the lane's, and the network's at both ends.

## The design

The gateway's own waits now count only as far as every recent round has had them, which is the least of the last two periods of 10 ms and four rounds. A queue delays every round, and a stolen core only some.
The replicas' part is still a mean. What no longer counts as queueing counts as the idle latency, so a cluster that is merely slow is treated as one with long passes.

| Option, not built | Why not |
|---|---|
| Weighing each wait by how busy its threads are | It needs a rule for each kind of thread, and misses a full network. |
| A window of at least the best recent rate times the latency | It runs away once capacity has really fallen. |
| A longer target in overload | On separate machines, 40 ms raised the answers from 6,400 to 11,900 a second, and lowered those in time from 4,300 to none. |

## Figures

The machine that showed the collapse could not be had again, and a thief that takes 35% caused no refusal at 1,500/s even before planning was taken out. So **the cure is not shown on the case that called for it.**
In a true overload on 32 quiet cores, at 2.2 times the peak, 50% were refused with both changes and 52% without, with a median of 31 ms either way. These were two windows of 2 s each.

The least of recent waits sees a growing queue up to 20 ms late, or eight rounds. That was not tried behind a slow tower, other than by the tests.
