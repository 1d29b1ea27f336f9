# How clients avoid a slow gateway

> These rules are gone: see [choosing-by-latency](choosing-by-latency.md). The last commit with them is 4fb23a0.

A gateway that ran a tenth of the time cost more than a paused one (B820). It still answered, so neither client counted it as failed. The Python client gave it every third call.
The C++ client chose by unanswered requests, and so gave it, in each pause, as many as another gateway has in flight.

| Option | Outcome |
|---|---|
| Unanswered requests times peak latency, as in Finagle | Not built. A whole batch goes to one gateway, so each pause would still catch one. |
| Avoid a gateway after one slow answer | Not built. Near the peak, one hiccup of three gateways would put half as much again on the other two. |
| **Avoid one whose mean latency stays above twice the median plus 10 ms for 250 ms** | Chosen. The median keeps at least half in use, and a fault that slows all avoids none. |

The C++ client sends such a gateway four probes a second, for which no caller waits, and real requests only if the others refuse for load. Their latency brings it back within about two seconds.
The Python client rests it for 2 s and then risks one call. Neither ramps its share up.

One gateway of three was stopped for 90 ms in every 100. Each run took 10 s, in turn with 0.5.0's clients, and gives the share of requests over 40 ms.

| | 0.5.0 | Now |
|---|---|---|
| C++, streams at 3,000/s | 0.45%, 0.80%, 0.55% | 0.06%, 0.08%, 0.05% |
| Python, one `get` after another | 33.6%, 33.6%, 33.0% | 0.35%, 0.36%, 0.41% |

Answers took only 2 ms here. With more in flight the old C++ share grows, and it was 7% at 1M items. That size was not run again. `get_many` tells the Python client nothing, since its time depends on the list.
