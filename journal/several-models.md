# Several models on one cluster

## The problem

A/B arms need several models in one cluster, each with its own floor, on the same nodes. Every key in etcd and the store was a constant under `default`. The first step separates the two kinds of key,
and changes no stored name. `src/rollout/record/model_name.h` states the result.

## Choices

| Question | Chosen | The other option, and why not |
|---|---|---|
| Where do shared things lie? | Under `default`, where they are | A new prefix is tidier, but needs a migration, and nodes of 0.5.0 could not follow it during an upgrade. |
| Where do ids come from? | One `claims/` for all, and a claim names its model | Claims for each model plus a counter would take two writes that cannot be made as one. The price is that readers of claims must pass over others'. |
| Are files shared? | Yes, by digest | With files for each model, promoting an arm stores it twice. The price is a clean-up that must know all models. It keeps all files of a model that it does not know. |
| Whose fence has the takedowns? | That of `default` alone | In every record, a takedown would be one swap for each model, and half done after a crash. |
| Are names of training runs shared? | Yes | Added items will name only their run, so a name must mean one vector space in the whole cluster. |

`models_test.cc` runs two models through the real commands, driver and clean-up.

## Nodes, controllers and routes

Each model is one more instance of the cutover protocol, with its own record, markers, driver and permit. So the simulation's result holds for each. What they share has [a story of its own](#two-models-in-the-simulation).
A pin for another model also needs the permit of `default`, whose fence has the takedowns.

| Question | Chosen | The other option, and why not |
|---|---|---|
| Where are the models and routes listed? | Versions in the store, copied into the record of `default` | In etcd alone, a wipe would send every key back to one arm, and the item log would be trimmed without the other models' runs. |
| How does a route divide keys? | It stores who has each of 10,000 places, and a change hands over only those of arms that shrink, [newest first](bugs/B1580-an-arm-lost-its-first-keys.md) | With consecutive intervals, growing the first of three arms moves keys of the second. Weighted rendezvous hashing keeps no state, but an arm that grows can lose keys to one that grows more. |
| How is "one rollout at a time" kept? | Each node loads staged generations in one order, and passes over one that has failed | With a turn given by the leader, a held experiment or a week's canary would stop the main model's publishes. The price: several canaries take more memory than placement plans for, and the later one then waits. |
| How do replicas hear of other records? | They watch one stamp, and read all records in their heartbeat's transaction | A watch on `/genpin/` would send each of them every node's status. |
| Which floor does a replica's reply name? | That of the asked generation's model, or 0 if it cannot tell | The floor of `default` would make every older id of another model look retired. A model's name in each frame would cost clusters that have one. |
| Can a deleted name be used again? | No | Its markers would bring back a floor whose files are gone, and deleting them needs a fence of its own. |
| What rebuilds a record after a wipe? | The leader, from the store, just as it makes a new model's | `recover` is needed only where another etcd might be alive, and the record of `default` settles that. |

Clients shun a gateway that says `UNAVAILABLE` without a reason, so a broken arm's refusals carry the reason `MODEL`.
A cluster with one model pays one more listing in a round through the store, and one by the leader every 5 s.

`tools/chaos.py --route` published to two models in turn through 240 s of overlapping faults. The checker passed 27,302 requests, 9,181 of them against brute force, and no sampled key changed its arm.

The manual's backup copied only `default/`, and so would have lost every other model's floor. No cluster test could show that. `test_a_backup_has_every_model` now does.

## Two models in the simulation

The first simulation has one record, and its nodes drive a bare `Permit`. A second record there would have tested a copy of the code that joins the models, which is in `ClusterView` and `Serving`.
So those two now take a clock, and `models_simulation_test.cc` runs them on the item log's etcd, which takes any keys. Commands, drivers, the takedowns' writer, the clean-up and the mending of records are the real ones too.
For 70 s both models publish and roll back, items are taken down and the shares change, amid kills, pauses, cuts, late calls, and restores and wipes of etcd. It has no canary and no trial.

1,500 seeds had 12,938 cutovers, 4,295 takedowns, 7,309 changes of the route and 3,768 restores, and no violation.

| Planted mistake | Seeds that find it |
|---|---|
| Reading the markers of `default` renews every model's permit | 17 of 150 |
| The store renews a permit without the routes being read | 39 of 150 |
| Another model's pin does not need the permit of `default`, so takedowns miss it | 26 of 300 |
| An arm that shrinks keeps its lowest places, as before B1580 | 225 of 300 |

Those seeds ran before it checked that no request goes by a route that has been replaced. We had taken that for no promise, and so it missed [B1621](bugs/B1621-route-set-returned-early.md). With that check, 300 seeds pass.
The first two mistakes are tests, and the others were edits of the source. Two of the first 100 seeds failed by the story's own fault: it allowed 90 s for healing, and a publish rightly waits up to 120 s for a clean-up that was cut off.

## What a 5% arm costs

`bench/arms.py --items 500000 --shards 8 --rates 1000 3000 --seconds 6`, with one gateway, one replica and the generator on two Zen 5 cores of a machine that was busy compiling. CPU microseconds a request, of gateway and replica together, in three runs each:

| | 1,000/s | 3,000/s |
|---|---|---|
| One model (one run, the first) | 1,001 | 455 |
| A second model that gets no requests | 893, 820, 892 | 350, 389, 336 |
| A 5% arm, in turns with the row above | 949, 1,041, 838 | 336, 441, 339 |
| A 5% canary, afterwards | 1,000, 869, 830 | 357, 365, 375 |

The arm's means are 9% and 4% higher, and the canary's 4% and 2%. All of that is within the spread, so this only rules out a large cost at this size. We had expected far more, since each generation needs passes of its own.
The cost should be highest where many requests share a pass, at the peak rate over 40M items, and that is not measured. The shares were 4.81% to 5.25%, and the checker passed every run.

### At 2M items

That table hides the cost: a replica spends its spare time on shorter passes, so its CPU is the same with an arm as without. The cost shows in the latency, and in the peak.
Two runs of `bench/arms.py --seconds 6 --turns 4`, with the whole cluster and the generator on three cores of a machine with a load average of 30 to 70:

| | p50 at 1,000/s, ms | At 3,000/s | At 5,000/s | Answered of 8,000/s |
|---|---|---|---|---|
| A second model that gets no requests | 4.0 to 6.4 | 6.3 to 7.8 | 8.0 to 10.0 | 8,000, 6,670, 6,620, 6,160 |
| A 5% arm, in turns with the row above | 5.2 to 5.8 | 9.0 to 11.1 | 16.4 to 33.5 | 6,920, 5,790, 6,670, 5,070 |
| A 5% canary, afterwards | 3.4 to 5.9 | 8.4 to 11.1 | 16.2 to 20.9 | 5,270, 5,850, 5,510, 6,300 |

So a 5% arm took about 11% off the peak, and a canary 16%. At under half of the peak p50 rose by half, and at three quarters it doubled. There the arm also refused 3% and 10% in two of its four turns.
The arm's few requests take passes of their own, and the others probably wait behind them. The checker passed every turn.

## What one model costs

The commits before and after each change took six turns at 4,000 requests/s on 20,000 items, where the request path is most of the cost. They ran on the same two cores of a busy machine. CPU microseconds a request:

| Change | Before | After |
|---|---|---|
| Canaries | 258 (249 to 268) | 265 (258 to 273) |
| Models and routes | 242 (209 to 258) | 249 (235 to 257) |

Each is 3% higher, which is within the spread. The replica's part rose as much with canaries, which changed nothing on its path, so we take this for noise. A quiet machine has not confirmed that.

Later, 0.5.0 and a build from just before 6bd42ed9 took 24 turns each of that load, in alternating order, with all answers' flags and a sample of their items checked. The medians were 323 µs (268 to 415) and 275 (151 to 333).
The mean ratio of a pair was 0.83 ± 0.04, at two standard errors: 0.73 for the gateway and 0.93 for the replica. So one model costs less than in the last release. That includes all other changes, and does not isolate the 3%.

## What remains

- The [holds for cost](bugs/B1581-holds-did-not-add-up-the-models.md) price a small arm's requests as if they shared full passes.
- Gateways size their groups by the tower of `default`, and are ready only if that serves. A rollback of another model always loads at normal priority.
- The status page lists all models, but has the rollout, the canary's figures and the history only of `default`. `status --model` has the others'.
