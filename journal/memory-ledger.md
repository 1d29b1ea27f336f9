# One ledger for a node's memory

**The problem.** Memory was counted in four places that did not know of each other. The keeper summed prices every few seconds. A load measured the process, and then kept its own running total for the item log.
A replica guessed what had been added since the last sum. And the reader of the log, the merger and the relay each looked at the same spare memory, and each took it. A replica that served took confirmed writes without asking at all.
Placement knew nothing of a load's scratch. That left B2340, B2481 and B2486 open.

**The invariant.** Whatever grows with the data is entered in the node's `MemoryLedger` before it is allocated, and stays entered until it is freed. An entry is granted only if the process, with all that has been granted, stays under its limit.
`Ledger.NoOrderOfEventsPassesTheLimit` draws such events at random.

| Who | Enters | If it does not fit |
|---|---|---|
| A load | The shard and one thread's scratch. The entry then lives as long as the shard's last user. | It fails, and placement hears of that |
| The item log, in a load | Each batch, before it is taken | The same |
| The item log, while serving | The same, and it may take the 32 MiB of the requests | The replica stops following, and says so |
| Fetches, merges, relays, and a load's further threads | A loan from what is spare | They take smaller steps. A merge ends when a load needs its loan, and the load waits for that. |
| Loads that are to come | Their price, which only requests and loans make way for | |

Requests get the rest, as of this moment. `MemoryGauge`, `NodeOptions::other_memory`, `Replica::Spare`, `Allowance` and the reader's rule for segments of departed shards are gone.

## Prices or measurements

| Option | Outcome |
|---|---|
| Prices alone, as in TF Serving | Not built. A tower's price can be too low by several times, and a keeper's test has such a case. Attributes' prices are too high, so a node would refuse what fits. |
| Measurements alone, as loads had it | They miss what another thread has been granted and has yet to allocate. Each also walks all pages, and writes come many times a second. |
| **Prices, corrected by a measurement** | It is taken before a load, and before any refusal. Writes far from the limit take none. |

A measurement cannot tell how much of an open reservation is allocated. To add both would count a half-loaded shard twice, and refuse confirmed writes during each rollout on a full node. So the correction stays as it was, unless the measurement rules that out.

## What placement and admission get

A node reports the scratch of its largest load, as it will be once an export holds the added items. Placement keeps that free, and so does the admission of writes, which had assumed the small scratch of a shard that is dealt by runs.

That let the sorting of a column move from a dealt shard's price to its scratch, where it counts once and not for each shard. For the feed at 2M in float16, `publish` now prices an item at 750 bytes, where a replica holds 606. By the formula, the move took 59 off that.

The rest of the gap is in lists and distinct values. The price assumes that all lists differ, since an index does not record how many do, and it would take a new field to know. An added item's price rose by the 4 bytes of its place in its shard's list.

## A move never costs a copy

[Placement under tight memory](placement-under-tight-memory.md) had given that promise up, so that rollouts would go on. We expected to find it broken often. With the simulation's exception taken out, it held on 4,995 of 5,000 seeds.
In four, a rollout took a third copy by itself. In one, a move took a shard from two copies to one, after it had waited 15 s for memory.

| Option | Outcome |
|---|---|
| A rollout may go down to two copies, and a move to one | As it was |
| **Neither may go under `--replicas`, unless an operator accepts it for that rollout** | With one exception, below, every wait in the simulations still ends. The controller already knew how to ask. |

We had believed that moves need to spend spares, or replicas that trade their sets would jam. They trade one copy at a time, and the usual 400 seeds of tight memory passed without it.
But 2 of 2,500 then left a canary's shard without a copy. Its replica held last copies for a move, and that move waited for memory that only spares could give. So while a shard that serves finds no memory for any copy, a move may still spend them.
With that, 7,000 seeds pass. The plain fleet passed 5,000 before that exception, and its usual 1,000 after it.
The simulations now allow a lost copy only just after some shard had none, or after `accept --for copies`. That also holds for the fleets with several models, where any machine that lacked memory had been excused.

**The cost.** After a set of a tight fleet has lost members for good, the next rollout or rollback waits for that command, where with three copies it went on by itself.

## What is left

- The smallest step of a fetch is one segment, and that of a merge 4 MiB. They are taken even if nothing is spare, from the requests' 32 MiB, and a segment of a bulk write can need more than that.
- A relay's cache of up to 32 MiB, and a reader's list of the catalog's ids at 8 bytes each, are only measured and have no entries.
- The leader still predicts what writes will take, since no node has them yet. It uses the same prices as the nodes.
- B503 and B710 are limits on a small gateway's connections, B2061 follows from a promise, and B2342 is an operator's choice. No ledger changes those.
