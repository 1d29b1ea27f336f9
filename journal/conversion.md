# Converting old stores once

## The problem

Each reader knew every earlier format, and several formats change in 0.8.0. Old stores must open whole, and a live upgrade from 0.7.0 must work.

## The design

`src/rollout/conversion/` has a list of steps, and the only readers of old formats. The options were judged by their failures.

| When the steps run | Outcome |
|---|---|
| Once, by the first new leader | A command or a standby of 0.7.0 goes on writing `kept/` and `past/` until the last node is upgraded, and that would be lost. |
| Once, after 0.7.0 is locked out | The new leader has nothing to go by for the hours of an upgrade. |
| By a command | One more step that can be forgotten, and `recover` would need it too. |
| **By the leader, again and again, until a pass has followed the lock-out** | Each step must be safe to repeat. Only that last pass deletes what 0.7.0 reads. |

## Locking 0.7.0 out

The record's format rises to 4 once every node and controller reads it. That alone leaves a store whose etcd is lost: `recover` of 0.7.0 would give it a record of format 3, and that release's clean-up would find no `kept/`.
So the last pass also stores `cluster.json` with format 2, which every earlier release refuses.

## What cannot be converted

| | What the conversion does |
|---|---|
| Sample users' values in a manifest from before 0.4.0 | `status` lists those generations for `forget`. Deleting them would take away the only rollback targets. |
| Additions that 0.6.0 trimmed without a trace | It refuses an index of each run that this may concern, if its position is before the furthest trim. Such a run needs a new export, even if it had no additions. |
| Settings with no checksum | A recovery sets them right by the sealed takedowns, the roster and the manifests. Asking the operator was weighed: nobody knows a cluster's id by heart, and every old store would stop at the question. |
