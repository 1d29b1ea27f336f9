# B710: an overload on more connections than the limit collapses (open)

**Found by** a model testing overload through JSON.

**How it showed.** A gateway of 256 MiB on two cores takes 1,024 connections. It answered 5,600 small JSON requests a second when sent 6,000 or 10,000, but 730 when sent 15,000 and 370 when sent 25,000,
and closed 78,000 connections. A modest client at another address had half of its requests refused. With 4 GiB it closed none, answered 3,600 when sent 15,000, and refused nothing of the modest client's. These are single runs.

**Cause.** At the limit, a new connection closes those whose last request is oldest, even while that request is under way. Their client connects again, and the port's thread spends its time on that.

**Fix.** None. Clients' pools that stay below the limit avoid it.

**Test.** `Http.AtTheLimitOnConnectionsOneWithARequestUnderWayIsStillClosed` is expected to fail.

**Cost.** None.

**What failed.** Two changes were tried and undone. The figures are single runs with four load processes, on cores that other work shared.

| Answers a second, when sent | 6,000 | 15,000 | 25,000 | Connections closed |
|---|---|---|---|---|
| Unchanged | 5,345 | 308 | 321 | 67,807 |
| A connection with a request under way, or unread, is closed only after its answer | 5,361 | 484 | 339 | 54,916 |
| Also, for 100 ms after an active one was closed, newcomers from its address are turned away | 4,014 | 414 | 307 | 3,941 |
| Unchanged, with 4 GiB | 4,725 | 1,220 | 289 | 594 |

The last row suggests that the limit is not the whole cause. By reading, `genpin load --http` closes a connection whose request times out, and its idle ones with it, so it connects again whatever the gateway does. That was not measured.
Refusing the newcomer also lets a flood keep out clients at its own address, and accepting more slowly keeps out all, since an address is known only once it is accepted.
