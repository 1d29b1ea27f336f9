# B710: an overload on more connections than the limit collapsed, fixed in part (open)

**Found by** a model testing overload through JSON.

**How it showed.** A gateway of 256 MiB on two cores takes 1,024 connections. It answered 5,600 small JSON requests a second when sent 6,000 or 10,000, but 730 when sent 15,000 and 370 when sent 25,000,
and closed 78,000 connections. A modest client at another address had half of its requests refused. With 4 GiB it closed none, answered 3,600 when sent 15,000, and refused nothing of the modest client's. These are single runs.

**Cause.** At the limit, a new connection closes those whose last request is oldest, even while that request is under way. Their client connects again, and the port's thread spends its time on that.

**Fix.** In three parts.

- A connection that is closed for the limit first answers the request that has arrived, for up to a second.
- While an address is losing connections that it uses, its new ones are accepted but left unread for a second. That costs only a descriptor, and its client cannot connect again meanwhile.
- `genpin load --http` keeps a connection whose reply is late, and no longer closes its pool at each timeout.

Only the second ends the collapse. These are answers a second within 100 ms, from a gateway on one core with the [faster JSON port](../interfaces.md), to clients with 3,072 connections.
The machine's load average was over 150, so only the zeros are beyond the noise.

| When sent | 20,000 | 30,000 | Closed at 30,000 |
|---|---|---|---|
| Without the second part | 11,998 and 1,918 | 0 and 0 | 57,957 and 55,564 |
| With it | 9,808 and 15,710 | 5,238 and 7,921 | 9,561 and 5,572 |
| 4 GiB, so no limit is reached | 15,215 | 8,512 | 0 |

**Test.** `Http.AtTheLimitOnConnectionsARequestUnderWayIsStillAnswered` and `Budgets.AMachineChurnsOnlyWhileItLosesConnectionsThatItUses`.

**Cost.** A new client at the overloading address waits that second too. Waiting connections get only the descriptors that the limit leaves of its half. With room for 1,250, pools of over 6,000
still collapsed, and a gateway whose limit comes from its descriptors has no room at all.

**What failed.** In 0.5.0, two changes were tried and undone. The figures are single runs with four load processes, on cores that other work shared.

| Answers a second, when sent | 6,000 | 15,000 | 25,000 | Connections closed |
|---|---|---|---|---|
| Unchanged | 5,345 | 308 | 321 | 67,807 |
| A connection with a request under way, or unread, is closed only after its answer | 5,361 | 484 | 339 | 54,916 |
| Also, for 100 ms after an active one was closed, newcomers from its address are turned away | 4,014 | 414 | 307 | 3,941 |
| Unchanged, with 4 GiB | 4,725 | 1,220 | 289 | 594 |

The last row suggests that the limit is not the whole cause. By reading, `genpin load --http` closes a connection whose request times out, and its idle ones with it, so it connects again whatever the gateway does. That was not measured.
Refusing the newcomer also lets a flood keep out clients at its own address, and accepting more slowly keeps out all, since an address is known only once it is accepted.

**Still open.** A client with far more connections than the limit loses ones that it is using. `Budgets.AtTheLimitAConnectionInUseIsStillClosed` is expected to fail.
