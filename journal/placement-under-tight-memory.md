# Placement under tight memory

B2204 to B2209 had one cause. Placement counted memory for each layout apart, each keeper chose by itself what to unload, and nothing could take a spare copy from a replica.

## The invariants

`simulation/fleet_memory.cc` checks them on up to four models, with canaries and mixed shard counts, and at most 30% more memory than the controller demands.

- No plan and no keeper takes the last copy of a floor's or a canary's shard.
- A shard with no copy gets one, if the machines have room for one copy of everything.
- What fits at rest ends: rollouts, rollbacks and moves.

With the old placement, 95 of 400 seeds failed, though the simulated keepers already gave way in the new order.

## The mechanism

| Part | Decides |
|---|---|
| `Rank` | The order of generations, for all nodes and for placement |
| `RightOfWay` | Which staged generation a node unloads |
| `MemoryAccount` | What copies take, over all models and layouts |
| `Relief` | Which serving spare copies a replica gives up. Only placement can know that they are spare. |
| `Layout.waived` | Lets a plan take one generation's copy of a shard. A replica of 0.6.0 ignores it, and keeps the copy. |

A replica that is out of memory but has something to give up no longer counts as failed. That had made it lose its place in the middle of a move.

## What it costs

"A move never costs a copy" and "rollouts go on" cannot both hold. Take six replicas with room for 13 sets' worth, after a repair. The floor takes 8, and two staged copies of each shard take 6.
At first the rollout went on by itself, and took such shards down to two copies. It [now waits](memory-ledger.md#a-move-never-costs-a-copy) for an operator's word.

## What failed

- At first any rollout could take a shard from two copies to one. The old simulation objected in 8 of 2,000 runs, mostly where `accept --for copies` was the proper way out. Now it always needs that acceptance.
- Sets never became more at the cost of copies, even if the floor did not fit. Two machines then each held the same two thirds of it.
- Two machines that were both out of memory each had that on record, so neither was trusted to keep the other's shards.
- Stand-ins are placed one by one, and a last copy never moves to make room for another. In one of 3,000 seeds the free memory was so split that a shard found none. It may now also use the tenth that plans leave for requests. With very large shards that may still not do.
- On paper, loading all models shard by shard. It needs room for a shard of every model, which a set of one shard never has.
