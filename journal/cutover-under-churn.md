# Committing in a fleet that never stands still

## The problem

The commit rule had grown three waits that were each about the whole fleet: for every node to be ready, for no replica to have come or gone for 6 s, and for one trial in which no gateway was lost.
Each is harmless among ten nodes. Among a thousand, none of those moments comes. A rolling restart held a rollback for as long as it lasted ([B813](bugs/B813-restarts-hold-a-rollback.md)),
and a lost zone held a sound generation ([B816](bugs/B816-a-lost-zone-holds-a-rollout.md)).

`churn_test.cc` runs the real rule against a model of a fleet: 16 sets, leases of 6 s, 2 s to load and 4 s to try a generation. Its figures are simulated seconds from staging to commit.
"Never" is over 200 s, and "held" means that an operator was asked, which fails `--leave-held`.

| Fleet | Publish, before | After | Rollback, before | After |
|---|---|---|---|---|
| 2 copies, one replica stopped and replaced every 3 s | held | 19 | held | 4 |
| 2 copies, one killed and replaced every 3 s | never | 33 | never | 22 |
| 3 or 54 copies, stopped | 43 | 15 | 7 | 4 |
| 3 or 54 copies, killed | 43 | 17 | 7 | 6 |
| 143 gateways, one stopped and replaced every second | held | 48 | held | 9 |
| The same, killed | held | 55 | held | 10 |
| A zone dies within 1 to 20 s, with 3, 6 or 143 gateways, half the time with the leader: 120 seeds | 21 held | none held, at most 31 | | |

The second row and the gateways' rows were in no report. The model found them.

## The design

Ask of each shard what the cutover would take from it, and wait only for that.

| Change | What it mends |
|---|---|
| The wait for a replica that has left etcd belongs to its own shards, and only if it lacked the generation and had not announced its stop. | B813. Three fleet-wide clocks and the rule about young processes are gone. |
| Stragglers are the replicas that ran when every shard first had a copy. That set only shrinks, and its clock is not set back. | 43 s to 15 or 17 s |
| The wait for a spare's answer to a probe ends after 12 s. | With a death every 3 s and leases of 6 s, etcd always lists a dead replica. |
| A shortage is a hold only when one shard has had it for 30 s without progress. | `--leave-held` failing on a wait of 0.4 s |
| One gateway in ten may be left behind, or silent. | One is always loading. |
| Reports of the trial stand. An attempt runs to its end, counts one stop at most, and the next asks only gateways that have echoed a newer epoch. | B816 |

The changes were measured together. The right column says which row each was made for.

## Options that lost

- **Cap the fleet-wide lull.** That was B622's fix, and B741 showed that others' restarts then use up the cap just when a shard needs it.
- **One clock for each shard, renewed by any change in it.** B741 rejected this, rightly: with two copies and a restart every 2.5 s, some shard is always within its 6 s.
  What makes it work is that a replica which was ready on the new generation needs no wait at all.
- **Let a shard that has once passed stay passed.** It bounds everything, but then the cutover may spend a spare that has restarted since, which the simulation forbids.
- **Never wait for a silent spare.** The cutover costs it nothing, so this is sound, and would take 12 s off the second row. But a killed replica often restarts within those seconds with only the old generation,
  and the short wait keeps the promise of two confirmed copies in all but constant churn.
- **Ignore gateways lost after the first has passed.** A generation that fails only on one gateway's callers would pass.

## What remains

- With two gateways, losing the first in its trial needs its return or an operator, as the last one is not risked.
- With two copies, if replicas are replaced faster than one loads a generation, some shard always has a spare that lacks it. The rollout waits, and says `quorum`.
