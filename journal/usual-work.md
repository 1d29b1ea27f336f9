# What is a costly request?

## The problem

A request was costly from four plain requests' work, and its fields counted towards that: a filter, a cap and 330 seen ids were enough. So 77% of a feed was costly.
It had a second scan at a low priority, in slices an eighth as long, a window of as little as two requests, no say in the choice of a copy, and 150 ms before a hedge ([B2712](bugs/B2712-seen-lists-never-avoided-a-sick-replica.md)).
At 1M items and 1,400 requests/s, 36% were in time, and 99% in a build without the class. A class that most requests are in protects nobody.

## The design

A request's price is as before: what its fields show, or more if its sender's requests of that kind were measured to take more. What changed is the yardstick.

- **Usual** is the mean price of the last thousand ordinary requests. A mean, unlike a median, lets a feed that is a tenth of the traffic lift it.
- **Costly** is eight times that. A costly frame pays for a pass of its own, which is about 32 queries' time, so setting a smaller request apart costs the others more than taking it along.
- **The window's bounds count usual requests.** They had counted plain ones, so the least window held two to six requests of a feed.

The exception for the mere memory of Bloom filters and blocked lists is gone, and so is the difference between a size and a price that makes a request costly.

## Who says what is usual?

Nothing in the traffic tells a feed's backend beside a plain one from a flood beside its victim. Only how dear the requests are does. Rows in bold were built.

| Option | Outcome |
|---|---|
| The median of all requests | A flood that outnumbers the others is usual. A feed that is 40% of the traffic is costly. |
| One vote for each sender | With one plain backend and one of a feed, either the feed is costly or a flood is not. |
| **One mean of fields and measured time** | A sender's price rises over 256 requests, and the mean kept up with it, so a client that crashes the tower never became costly. The measured part now moves 16 times more slowly. |
| **Costly requests count only if they are 95% of all** | A flood that began a moment before its victim was usual, and stayed so. |
| **The same, and usual is at most 4.5 times the lightest twentieth, and 16 plain requests** (chosen) | See below |

## Figures

2M items, two replicas of two Zen 5 cores each, and a gateway on two cores that it shared with the load. Single runs of 4 s. The machine was crowded, and its speed drifted by up to half within minutes, so only large differences mean anything.

| Feed traffic, without any other change | 0.7.0 | With this |
|---|---|---|
| In time at 700/s, with the gateway on one core | 4% | 46% |
| One replica of four cores, offered 2,000/s: answers a second, and those in time | 686, 124 | 853, 678 |

| Plain requests in time, beside another client's | 0.7.0 | The fourth option | Chosen |
|---|---|---|---|
| 4,000/s beside 200/s whose Bloom filter rejects everything | | 100% | |
| 4,000/s beside 300/s with 10,000 views, or with 10,000 exclusions and a `count` of 2,000 | | 100%, 100% | |
| 200/s beside 1,000/s of the latter | 100% | 91% | 99.5% |
| 1,000/s beside 3,000/s with a `count` of 2,000 | 97% | 81%, 96% | |

## What it costs

The last row's flood is no longer costly, since such a request takes only about four plain ones' time. It is an ordinary overload, in which the light client is refused nothing but waits as long as the others: a p50 of 27 ms, where it had 10.

The replicas' time is still estimated by the plan, and only for requests with a filter, a cap or a Bloom filter. A request is classed by its sender's earlier ones, so one dear request among a feed's travels with the rest.
