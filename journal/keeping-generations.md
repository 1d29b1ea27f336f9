# Keeping and forgetting a generation

## The problem

The clean-up decides by age and count. That deleted a good model ([B241](bugs/B241-bad-runs-push-out-a-good-model.md)) and kept users' data
([B87](bugs/B087-old-manifests-hold-features.md)). Only an operator knows better, so there are two commands, `keep` and `forget`. The question was where their word lies, and who acts on it.
The options were judged by their failures, and none was timed.

## Where the word lies

Since 0.8.0 it lies in the [inventory](inventory.md). These were the options before that.

| Option | Outcome |
|---|---|
| In etcd's record | A wipe or a restore loses it, and the next clean-up deletes the model. |
| A reservation that never expires | It keeps the files, but not the marker that shows that the generation has served, so `rollback` would refuse it. |
| `kept/ID` in the store | A clean-up that listed the marks just before may still delete the marker. Reservations guard files only. |
| **`kept/ID-SHARDS-MANIFEST`** | The name stands in for the marker, so that race does no harm. |

`forgotten/ID` needs only the id, and is never deleted. If a race leaves both marks, the generation is kept, and `forget` fails.

## Who acts

`forget` could delete the files itself. But deleting beside publishers takes the clean-up's notices, and that logic should exist once. So the command stores its mark, changes a number in the record,
and waits until the leader's list of rollback targets shows the effect. That also answers whether its `--store` was a copy, and whether the leader's release knows the marks at all:
in both cases the list does not change, and the command says that the outcome is unknown.

Deleting from the store alone would have left the previous generation on every node's disk, manifest included. The leader therefore puts the highest forgotten id in the record,
and nodes drop idle generations up to it. One number does, since anything older on a disk is only a cache.
