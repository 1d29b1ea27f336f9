# B1360: loaders took most of a busy core

**Found by** a model, with a case that stages a slow tower under load.

**How it showed.** Twelve replicas and two gateways on four cores served 4,000 requests/s with under three of them. While the next generation loaded, for 4 s, they refused 40% of requests.
That was 1.8 to 2.1% of the whole case in four runs, one of them on a quiet machine.

**Cause.** A scanning thread yields after each slice, so that the network goes first. A loader at nice 10 then runs for a whole turn, which is many slices long. Its priority never comes into it.
The gateways saw queueing of 20 to 40 ms, and their windows fell to the floor.

**Wrong guesses.** The trial of the slow tower, which comes later. Other work on the same cores.

**Fix.** While a replica fetches or loads, a scanning thread notes how long each yield took, and scans that long before the next. That is three times as long once passes take longer than usual, and eight times once frames queue for 3 ms.

| Refused, in a shortened case of 25 s on busy cores | |
|---|---|
| Before | 5.2% |
| No yields at all, which [costs the tail](../request-path.md) at other times | 0, 0 |
| No yields while loading, once frames queue for 3 ms. Small passes count little of their delay as queueing. | 4.1, 4.7% |
| Half of the time, or a ninth from 3 ms | 0.1, 0, 0.2, 0.1, 0.3%; beside another load 0.5, 0.8, 1.6% |
| **Also a quarter in between, and during fetches** | 0.05, 0, 0.005% |

**Cost.** Loading takes longer under load. With the fourth row, a replica of two cores at about 80% of its peak took 9.4, 7.3 and 8.6 s for 500,000 items, in place of 10.3, 4.4 and 6.6.
Meanwhile 10, 5 and 14% of requests were late or refused, in place of 20, 10 and 10%. So a rollout near the peak is still not free.

**Test.** `ScanTurns.YieldsGiveALoaderHalfOfTheTimeAtMostAndLessOnceFramesQueue` has the rule. No test has the thread that applies it, since that would be a test of speed.
