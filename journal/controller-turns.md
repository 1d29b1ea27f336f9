# What a controller's turn costs

## The problem

An idle leader used 0.71 cores at 1,000 nodes. Some node of a large fleet has always just reported, so each of its jobs ran every 50 ms, and each tick copied the whole state.

## Figures

`experiments/controller_turn` times each part alone: CPU milliseconds, the best of three, on a shared machine. One node in seven is a gateway.

| Part | Change | 1,000 nodes: before | after | 5,000: before | after |
|---|---|---|---|---|---|
| A snapshot, after 20 changes | One that nobody holds is brought up to date | 1.1 | 0.05 | 7.0 | 0.05 |
| The fetch plan, in mid-rollout | A group shares one list of sources | 10 | 2.6 | 220 | 21 |
| The status, during an upgrade | Spare copies are counted down, not counted again for each replica | 71 | 10 | 8,300 | 59 |
| Placement | [Redesigned](placement-under-churn.md) | | 0.9 | | 5.9 |
| A whole idle turn of planning | | | 2.6 | | 17 |
| The rollout's next step | None that showed | 6 | 5 | 49 | 29 to 48 |

A turn still reads every node. So each job now rests nine times as long as it worked, up to half a second. By the table, that changes little at 1,000 nodes. At 5,000 it should hold each job to about
a tenth of a core, and delay a decision by up to 0.4 s. We have not run a real cluster of that size.

## Options for the snapshot

Sharing each node's status between snapshots is the usual way. But the map would still be copied, and the type of every rule's input would change. Reusing whole snapshots touched one class.
It keeps a copy for each reader that holds one at the same time, as before, and parses each change once for each copy.

## What is left

The rollout's step copies all statuses twice in `Dependable`. Planning copies and serialises every plan to find those that changed.
