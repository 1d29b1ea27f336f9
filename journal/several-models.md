# What belongs to a model

## The problem

A/B arms need several models in one cluster, each with its own floor, on the same nodes. Every key in etcd and the store was a constant under `default`. This step separates the two kinds of key,
and changes no stored name. `src/rollout/record/model_name.h` states the result. Nothing was timed, as a cluster with one model makes the same calls as before.

## Choices

| Question | Chosen | The other option, and why not |
|---|---|---|
| Where do shared things lie? | Under `default`, where they are | A new prefix is tidier, but needs a migration, and nodes of 0.5.0 could not follow it during an upgrade. |
| Where do ids come from? | One `claims/` for all, and a claim names its model | Claims for each model plus a counter would take two writes that cannot be made as one. The price is that readers of claims must pass over others'. |
| Are files shared? | Yes, by digest | With files for each model, promoting an arm stores it twice. The price is a clean-up that must know all models. It keeps all files of a model that it does not know. |
| Whose fence has the takedowns? | That of `default` alone | In every record, a takedown would be one swap for each model, and half done after a crash. |
| Are names of training runs shared? | Yes | Added items will name only their run, so a name must mean one vector space in the whole cluster. |

`models_test.cc` runs two models through the real commands, driver and clean-up.

## What a second model still needs

- Nodes and controllers follow one record. Controllers must watch `/genpin/` whole, run a driver for each model, and let one roll out at a time.
- A node's status has one floor. Another model's driver takes it for a stray one, and logs a warning.
- A permit's renewal must read every floor, and through the store that is one listing for each model.
- `recover` must rebuild every record. The history that it restores comes from the last 16 ids of all models.
- The holds for cost must add up all models' traffic.
