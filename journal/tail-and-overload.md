# Stragglers and overload

> These rules for hedging and admission are gone: [architecture.md](../docs/architecture.md) has what replaced them.
> The last commit with the code, and with any experiment named here without a commit, is 5724c97.

## The problem

If 1% of replies are slow, 47% of 64-shard waves wait for one. After one hedge 0.6% still do, so the third replica is
needed too. But hedges are extra load exactly when everything is slow, and a gateway that queues without limit answers
nobody in time.

## Hedging

A frame is sent again after 1.3 times the running p95 of replies, from a budget of 8% of frames. We chose a quantile over
a fixed delay because a scan takes from 0.05 ms to many, by catalog and load.

100,000 items, 64 × 3, 20,000 requests/s, on a 32-core virtual machine with 27 to 29 cores busy with other work. Each row
has two runs of 5 to 8 s. The noise alone breaks 40 ms, so only the contrast counts. `bench/tail.py` runs these cases.

| Case | Median, ms | Over 40 ms | Hedges, of frames | Partial |
|---|---|---|---|---|
| No fault | 20, 33 | 6%, 27% | 2.7%, 2.5% | 0 |
| 1% of replies delayed by 100 ms | 24, 35 | 14%, 42% | 2.1%, 2.5% | 0 |
| The same without hedging | 114, 111 | 62%, 73% | 0 | 0 |
| Two replicas slow by 100 ms | 21, 45 | 8%, 53% | 2.7%, 2.1% | 0 |
| One replica paused, then one killed | 33, 29 | 34%, 25% | 2.4%, 1.3% | 0 |

Four of the ten runs also refused 6% to 29% of requests as overload, among them one with no fault.

The budget could first save up 100 hedges, enough for a lost zone at 64 shards. An overloaded one-shard cluster, which
sends about 130 frames a second, then hedged 27% of them for four seconds. Savings now scale with the shards.

A replica's silence is counted in the gateway's own 100 ms checks and not on a clock. Otherwise a gateway that was paused
would wake and drop every connection.

## When to refuse

| Option | Outcome |
|---|---|
| A fixed limit in flight | Not built. The right limit is rate times latency, and the rate differs a hundredfold between models. |
| Refuse whenever latency is over a target | Not built. A client's one batch of 20,000, or a short stall, would be refused although all could be answered in time. |
| **No limit until the queue has stood for 0.4 s, then one steered by mean latency** | In the simulation of `admission_test.cc`, over 90% of capacity stays within 40 ms at three times the load, and neither the batch nor a 200 ms stall causes a refusal. |

The price is the first second or so of an overload, in which latency reaches several hundred milliseconds and some
answers are partial.

The first version learnt latency only from complete answers. At 100,000/s on a starved machine nearly every request ran
out of time, so it saw almost nothing and refused nothing early: 1.4% were answered and the rest failed at their deadline.
The simulation had no deadlines, and had passed. Overdue requests now count as very slow ones. In like conditions 12% were
then answered, with a median of 58 ms, and the rest were refused at once.

## Five ways in which that failed

| Seen | Cause | Now |
|---|---|---|
| At 40M items nothing was refused, while answers took 0.6 s. | One shard had no replica, so every answer was partial, and partial answers were not timed. | They are, unless they waited for a silent shard. A round that times out on live replicas counts as overdue. |
| A threefold burst gave 3,497 partial answers. | The queue grew by 2 s of work a second during the 0.4 s of patience, so shards were given up. | The limit comes on at once if the queue would take 0.2 s to work off. Under the limit, a round that times out on live replicas is refused. |
| Once tripped near capacity, it kept refusing. | Where latency without a queue was 24 to 48 ms, the limit fell to its floor and stayed there. | The target is at least 1.3 times the lowest latency of late. A limit that refuses under a quarter is lifted for a trial, and one that has not helped for a second is given up. |
| One gateway of 15 refused 91,000 requests in 2 s, at a normal load. | A stall of its network made capacity look tiny. Then it refused at once, looked the least busy to every client, and drew three times its share. | The queue is also measured against the usual rate. Clients pass over a gateway that has just refused. |
| With 20 gateways under overload, the median was 40 ms. | The floor of 256 in flight on each was itself a queue, which was taken for a slow model. | The floor is 32, and the median was 28 ms. |

The last was 500,000/s offered to four shards that could scan about 200,000/s, for 12 s. 178,000/s were complete within 40 ms, and none was
partial. On one 8-core machine with 64 × 3 replicas, 150,000/s offered gave 57,000/s within 40 ms and none partial.

A trial that fails costs latency. At 5% over capacity, p99 was 110 to 160 ms while a failed trial still had the full patience. It now has 50 ms, and
the next trial waits twice as long.

## A silent shard is not load

While all replicas of a shard are paused, every request waits for it, and the queue looks just like an overload's. Refusing then
is wrong, as partial answers were to be had. Our first cure ignored the queue once a shard had been silent for 300 ms. Its unit test
passed. An independent client then found refusals in 18 of 18 pauses, of up to 57% of the requests in the first 0.7 s, if 0.3 to 3%
of them had short deadlines: those timed out first, the shard still counted as behind, and the limit came on at 220 ms.

Calling every shard silent sooner would turn a real overload into partial answers. So after 150 ms a shard is *quiet*, which counts as
silent only while at least half of the shards answer. The same client then saw no refusal in 12 pauses.

It may have a price. In one of that client's two later overloads, with a whole cluster on two cores, 108,000 requests ran out of time in the first 5 s,
where the other had none. A starved shard may have passed for a quiet one. We have not established that.
