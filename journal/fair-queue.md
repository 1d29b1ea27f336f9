# One fair queue

## The problem

Three mechanisms had each been added for one bug ([B80](bugs/B080-costly-requests-crowd-out.md)). `Shares` divided what was served by demand, counted in sizes. `Debts` made all of a connection's requests costly once
some had been slow. Costly requests had a second intake with its own window, queue, shares and verdict of overload. So a client with a few costly filters lost its place for its plain requests too,
a price stopped at 16, and among senders beyond their share the newest request won, whoever sent it.

## The design

One account for each address and connection holds what it has lately used, and what its requests of each kind take. [The manual](../docs/concepts/requests.md#overload) says what clients see.
A request that finds room never enters the queue, and one that takes no more than usual is never settled.

Only the rows in bold were built. The others were reasoned through.

| Question | Option | Outcome |
|---|---|---|
| Order | Virtual start times | With thousands of equal connections, all are at the front for a whole round, so nothing can be refused before parsing. |
| | A limit in flight for each sender | It would have to be under one request when connections are many. |
| | **A stack for each connection, and a heap of them by recent use** | It worked, and commit 7ebad35 has it. But light senders had to pass the window anyway, and that rule alone shares as well, in 57 lines fewer. The figures below are of this one. |
| | **One stack, which light senders skip** (chosen) | A sender is light under 0.9 of the sum of squared uses over their sum. That is kept exactly at each charge, needs no sorting, and is never true of the heaviest. |
| Costly work | Plain part of the window | An idle window is 100 ms of a small cluster's work. Costly work would fill it, and steering by its delay would refuse ordinary requests. |
| | A fixed part | Too little where every request is large. |
| | **A steered part of the window** | So one steered number is left of the second window. The queue, the accounts and the verdict are single. |
| The replicas' CPU | Their measured time | A pass is shared, and a query that has one alone costs 33 times as much. Costly queries have small passes, so whoever became costly would stay so, as would anyone in a pass with the offender. |
| | Rows counted for each query | Right, but it needs a counter in each back end and a section in each reply. |
| | **What the plan finds in the sample** | It estimates the same count, before the scan. A hard vector without a filter is not charged. |

## What went wrong

- With "light" at 0.8, a sender that wanted 600 of 1,000 beside a flood got 412, and one that wanted 400 lost 1%. At 0.9 the bound is 45%.
- An overload of costly work never ended. Its part holds one or two large requests, so chance alone kept over 1% refused, and that kept the verdict. Long histories at 160/s had 27% refused, most at once. Now a few may wait 10 ms.
  `Admission.AnOverloadOfCostlyWorkEndsThoughSomeStillArrivesTogether` has it.

## Figures

500,000 items, a gateway on one core and a replica on two, with deadlines of 50 ms. Single runs of 6 to 8 s on a busy machine. The cluster sustained 10,000 requests/s.

| At half of that, 5% of requests | The others, within 40 ms | Those answered |
|---|---|---|
| Ask for 2,000 items | 100% | 97% |
| Have 10,000 views | 99.99% | 84% |
| Exclude their best 10,000 | 100% | 85% |
| Bring 16 vectors | 100% | 94% |
| Have a Bloom filter that rejects everything | 100% | 0 |
| The same, on the others' connection, whose number is only known to 0.15% | 99.1% | |

At three times the rate, 118% of it was complete within 40 ms. At a lower load the old mechanisms met the first three rows as well, so the gain is not in these figures.
With only costly requests, at over twice what could be served, 41, 44, 34, 41 and 41% were on time before, and 38, 35, 37, 31 and 39% now. That may be the price of the short wait.
When compilers took half of the cores, the same load was near the peak, and the others had 88 to 98%.

The chosen design, run once at the same rates, left 100% of the others on time beside the first three kinds and the Bloom filter, and answered 93, 98, 94 and 0% of those. At 30,000/s, 14,100/s were on time.
Other parts had become faster meanwhile. With the heap, `bench/peak_faults.py --cases overload` gave 115% of 13,800/s over 60 s, on three cores and 200,000 items. Refusals ended within 0.25 s,
but one late quarter of a second made it report 2.0 s.

## Two aims that were missed

**It is not less code.** `overload/` had 888 lines without its tests, and has about 1,010. Some 35 of those came with other features, and `gateway.cc` lost about 20. The ledger has 160 lines, where shares and debts had 209.
But batching and tickets have files of their own now, and `Admission` knows two classes. The next to go would be `PortShedder`, with 130 lines, if the window could see each port's backlog.

**A plain request costs no less,** and there was nothing to gain. Screening, admitting, batching, charging and finishing took these nanoseconds a request on one thread, in three alternated runs. A request takes a gateway 50,000.

| Requests in a call | Before | Now |
|---|---|---|
| 1 | 225, 238, 228 | 210, 191, 209 |
| 8 | 95, 109, 108 | 109, 102, 112 |
| 64 | 48, 64, 64 | 76, 70, 73 |
