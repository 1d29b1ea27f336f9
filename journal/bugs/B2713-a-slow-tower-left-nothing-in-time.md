# B2713: with a real tower, overload left almost nothing in time

**Found by** a model running a transformer of two layers against release 0.7.0.

**How it showed.** Gateways of one core held 560 requests/s. Offered 1,500, they answered 700 to 940, with a median of 90 to 110 ms.

**Cause.** The window's bounds counted requests, and suited a tower of 30 µs. The least window held 16 to 64, which such a tower needs up to 130 ms for.

**Fix.** The gateway measures how long its workers take to embed and plan a unit of work. If together they need over 250 µs for a usual request, every bound that counts requests shrinks in proportion.

| Answers a second, and those within 40 ms; single runs of 4 s | 0.7.0 | Now |
|---|---|---|
| One core, 50 to 200 views, offered 1,500/s | 685, 221 | 654, 648; 554, 554 |
| Two cores, a feed's histories of up to 1,023 views, offered 600/s | 528, 120 | 297, 267 |

With deadlines of 50 ms and 900/s offered, the first had 648 in time. The rest were refused for load, and none ran out of time.

**Test.** `Admission.KeepsGoodputBehindASlowTower`.

**Cost.** The second row answers fewer, and leaves cores idle. A run of its longest histories takes about 40 ms and is never interrupted, so short queues are to be had only with spare workers.
