# One load control

> Admission is as told here. The hedging is gone: see [circular-scan](circular-scan.md). The last commit with it is 3368a36.

## The problem

Admission had 18 constants, and hedging two budgets, two overrides and five standings ([tail-and-overload.md](tail-and-overload.md)). It steered by latency, so it needed
a rule for each kind of slowness that is not load, and with 40 ms deadlines it could not see a moderate overload at all.

## Options for admission

| Option | Outcome |
|---|---|
| Refuse when the least queueing delay of an interval is over a target (CoDel) | Not built. The queue is in the replicas, where a request has already cost its tower and its frames. |
| A probability of refusal, steered by the delay (PIE) | Not built. A tenfold surge floods the replicas before the probability has risen. |
| **A window steered by queueing delay, and a queue before it that starts its newest first** | A surge waits at the gateway, where it costs nothing. Refusing is a separate decision, so a stall or one large batch is never refused. |

Admission and gathering take 421 lines, where they took 590 with the ticks and the hedge policy. With links, lanes and exchanges it is about even, 1,549 against 1,524, and that now includes dividing the work.

## What went wrong on the way

| Seen | Cause | Now |
|---|---|---|
| 14 of 120,000 requests were answered in a surge, and none refused. | A swamped shared scan delays all its frames at once, so no round ended. The window went on growing on its last good news. | It grows only on fresh news, or while a few shards are silent. |
| The window fell to its floor and stayed, with 8 queries in a scan. | Reading the runs took longer than the target, and a smaller window does not shorten that. | A replica counts its delay in full only from 128 queries a scan. |
| In a slight overload, 2% of requests waited out their whole second. | The queue did not grow in enough periods in a row. | Periods in which it shrinks count down, and do not reset. |
| On a starved machine, nearly as many failovers as first frames. | One overdue frame made a replica silent. | It must also leave an inquiry unanswered. |
| Hedges sat at their budget under load. | Every frame is overdue when the queue grows. | A replica that still answers in order is not hedged. |
| With a fifth of two copies' replies lost, 4 of 987 requests ran out of time. | The budget was spent. | A frame that is eight times overdue is replaced regardless. |
| Simulated gateways shed 49%, 63% and 75%. | One saw 1 ms less delay than another. | The allowance for shedding more is 1.5 ms for each halving, not 1. With that bias gone too, they are within 5 points. A real bias would still show. |

## Figures

100,000 items, 16 × 3 in three processes, with the gateway on the same four cores, and 50 ms deadlines. The cases ran at 8,000 requests/s, which took 3.3 of the cores. They are
single runs of 4 or 5 s on a machine whose load average was about 45. Without any fault p99 was 36 ms before them and 42 after, so they show that nothing collapses, and not that
40 ms is held. `bench/tail.py` has the full cases. The first release's figures are from earlier runs, on other sizes.

| Case | First release | Now |
|---|---|---|
| Sudden overload | With costly requests, 0% complete for as long as it lasted, in six tries of seven. Unary calls at twice capacity: 0% within 40 ms. | At 50,000/s on streams, 13,400/s complete and 11,100/s within 40 ms, none partial; p50 35 ms |
| Every process stalls for 200 ms | | 0.24 s of requests ran out of time, and none was refused |
| One of three replicas is paused | | p99 42 ms; 21 of 32,000 ran out of time, and none was partial |
| One runs a third of the time | | p99 44 ms |
| Requests that exclude their best 10,000 items | 1% of them broke everyone's p99 | With 5%, the others' p99 was 46 ms, and 76% of the costly were answered |
| 5% ask for 2,000 items | | The others' p99 was over 49 ms, and 3% of them ran out of time |
| Three batches of 16,384 such requests | Replicas kept the memory, and the next rollout was held | 121 MB at the peak and 83 after, under a limit of 200 |

In the simulation of `admission_test.cc`, over 90% of capacity stays within 40 ms at 1.25, 3 and 10 times the load.

Two misses are known. In the first 0.1 to 0.3 s of an overload requests wait before they are refused, so the p99 of refusals over a short run is their deadline or 100 ms, not 5. And under overload a sixth of the
answers came after 40 ms. A target of 6 ms there, in place of 10, gave a p50 of 28 ms in one run, but other load had risen, and fewer were answered. We kept 10.

## Large batches

One client sent a large batch, waited for it and paused 0.25 s, beside another's 1,000 requests a second. 500,000 items, 32 replicas on four cores of a busy machine, one run each:

| The other's p99, ms | Batches of 1,000 | Of 4,000 |
|---|---|---|
| All ordinary | 132 | 213 |
| A batch over 256 is costly | 90 | 129 |
| **And the idle costly window is 64, not 1,024** | 30 | 44 |

Priority alone did little, probably since it holds within a process and not between those that share cores. No request was refused, and a batch of 4,000 took 569 ms in place of 432.
Batches of 256 stay ordinary, as a client's backlog leaves in those. They still raise the other's p99 from 8 ms to 48.

## Hedges beyond the budget

A frame that was eight times overdue used to be hedged whatever the budget. When every replica is short of CPU, all
frames are that late. The unit test of the budget failed under the sanitizers on a busy machine, and with 40 copies of
it on two cores it failed 80 times of 80, with up to 1,729 hedges for 900 frames. Our first guess, that one hedge
became two frames, could not explain that many.

Dropping the exception would leave requests waiting on a replica that answers inquiries and no scans. So it now holds
only if the other copy has answered a later frame, which shows that the work would not wait there too. The same test
then passed 80 times of 80.
