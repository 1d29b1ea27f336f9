# Placing replicas

> This placed one shard on each process, and is superseded by [rows](rows.md). The last commit with its rules for zones and
> spares is 3368a36, and the last with any experiment named here without a commit is 5724c97.

## The problem

Replicas join one at a time and start fetching at once, so each must be placed without knowing who comes next. A shard with two
replicas in one zone loses two thirds of its capacity with that zone.

## Options

`experiments/placement_order.py` places 192 replicas of three zones on 64 shards, in 1,000 random orders.

| Rule | Clusters with a shard that has a zone twice | Most such shards |
|---|---|---|
| The emptiest shard, and among those the best zone | 506 | 8 |
| **Among shards that are short, the best zone, and then the emptiest** | 0 | 0 |

The obvious rule fills the cluster layer by layer, and the last nodes of a layer have no choice left. The winner still sends a node to a
shard with no replica before any other, so coverage comes as early as it can.

Waiting for all nodes and then solving exactly was not built: nobody knows when all have come, and the greedy rule already has no flaw when zones
are equal.

## Spares

A spare that idles takes over no faster than one that serves, as both must fetch the lost shard. So every replica serves, and those beyond the
configured number may be moved. Moving any replica towards an empty shard would heal more cases, but during a zone's outage it would shuffle
data just when the cluster is weakest, and leave it unbalanced afterwards.
