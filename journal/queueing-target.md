# How long may started requests queue?

## The problem

The window was steered so that requests queued for 10 ms, whatever else they took. That suits passes of 10 to 15 ms, and failed on both sides.

- **With somewhat longer passes,** an overload was answered with a median of 35 to 48 ms. Requests were refused, and the rest were late all the same.
- **With long passes,** as on one replica of 40M items, a tenth was refused at half of the peak. A replica puts q / (q + 32) of a pass of q queries down to queueing. If reading alone takes 60 ms, 10 ms of queueing is five queries, so the window fell to its least, of 16 to 64.
  But a query costs half as much in a pass of 128 as in one of 32, and no refusal could bring an answer within 40 ms.

That replica's threads were also only 60% busy in overload. For a feed the [costly class](usual-work.md) would explain that: its least window was one or two requests, so the replica stood idle while the gateway had them.
For plain requests we found no cause. On one to four cores at 2M items, scanning threads were 91 to 100% busy in every overload, with either release. We did not run 40M items on 16 cores again.

## The design

`QueueingTarget` goes by the time that requests take besides queueing.

| Case | Target |
|---|---|
| Usually | 10 ms, as before |
| While requests are refused | What is left of 26 ms, from 3 to 10. The least window shrinks with it. |
| An idle cluster takes over 30 ms | Four times that, which makes passes of 128, within a quarter of the deadline |

It is shortened only in overload, because a late answer is better than none until something has to be refused anyway. A request that waits for room is refused once its time left is less than an idle cluster takes.

## What went wrong

| Seen | Cause | Now |
|---|---|---|
| A replica that answers 150/s in 17 ms was taken for one with long passes, and had 5 to 15% in time in overload. | A pass grows about as the root of its queries, so the part that the replica does not call queueing grows with the load too, to nearly three times an empty pass. | The idle latency rises only by rounds that hardly queued, or else to a third of what was seen. |
| In a simulation of passes of 60 ms, a gateway that started in an overload answered 72 a second where 427 were to be had, and went on refusing at 300/s. | Even its least window queued too long to count as idle. | Rounds count too while the least window under a short target is all that is in flight. |
| It then answered 320, and 361 after the next row's changes. | The idle latency rose by the round and not by the clock, so learning it took 10 s. | It takes about 4 s, in which most requests are refused. |
| Found by reading: passes would fill slowly, and not up to 128. | The window grew only within 20 ms of a round's end, but long passes end their frames together. And the target was four times only the excess over 30 ms. | News lasts for two targets. The two changes were not tried apart. |
| The small replica's median stayed at 49 ms. | The least window was what starts in 25 ms, and a light connection may have twice that. | It shrinks with the target. |

We reasoned through two other ways to know an empty pass, and built neither. A fit of the slices' times to their queries finds the tangent, whose intercept is half of the present pass at any load.
And a larger `queued` from the replica would make gateways of 0.7.0 refuse more during an upgrade.

## Figures

As in [usual-work](usual-work.md), and as noisy. Each is one run of 4 s in overload, and gives answers a second, those within 40 ms, and the median in ms.

| Two replicas of two cores | Feed, offered 2,000/s | Plain, offered 18,000/s |
|---|---|---|
| Always 10 ms | 1,354, 970, 35 | 9,799, 9,582, 27 |
| **What is left of 26 ms** | 1,240, 1,111, 29 | 10,793, 10,341, 26 |
| Of 22 ms | 1,137, 1,004, 26 | 11,288, 11,061, 24 |

| One replica of one core, feed, offered 700 to 1,000/s | |
|---|---|
| The first rule for the idle latency | 296, 39, 56 |
| The second | 367, 112, 49 |
| **And the least window shrinks** (the search had become cheaper meanwhile) | 488, 372, 34 |

The third case was tried only in the simulation `LongPasses`, whose passes of 128 answer 427 requests a second. After one quiet second nothing is refused at 390/s, and an overload gets over 400.

## What is left

- A gateway that starts straight into a high load on long passes has seen no empty one. In the simulation it refused 850 requests at 390/s while it learned that, and none at 300/s.
- A cluster that is slow for over 3 s under load counts as one with long passes until its load eases for a moment. Meanwhile it answers late where it could refuse.
- **Stolen time** was not changed for, and we could not measure it. With 5% stolen, four fifths of a rate had 83 to 95% in time, and the whole rate without it 40 to 95%. A slice on a stolen core holds up its frames, and no other thread may scan it again, since hits would count twice.
