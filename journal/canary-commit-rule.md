# The commit rule with a canary

This is a design. None of it is built or simulated, and it has no measurements.

## The problem

A new model goes to all users at once. The trial drops its answers, so it cannot see engagement, and it misses rare requests (B342). A canary serves a share of users first.
That breaks the assumption under every promise so far, that only the floor answers. With floor N and canary C, these must hold through lost controllers and a wiped or restored etcd:

1. No answer is older than an acknowledged floor.
2. A generation that is reported dead has never answered.
3. Once the canary's rollback has returned, no answer names C.
4. A caller that has seen C and sends it as `min_generation` is not refused for that, at any gateway, then or later.

## Options

| Option | Outcome |
|---|---|
| A. The staged generation answers its share, and `abort` ends it | Breaks 2 and 4: C has answered, and the floor stays below it for good. 3 would need a second fence. |
| B. Commit C, and let the predecessor answer the other share | The floor no longer bounds answers from below, so 1 needs a new proof. A gateway that goes by the store's markers sends everyone to C. |
| C. Give the stable model the id C + 1 at once, so that retreat is free | A caller that has seen C + 1 can never be moved to the canary, and promotion needs a third id. |
| D. Make the canary another model, behind a route | Promotion is then a second rollout, and `min_generation` means nothing between the two. |
| **E. C is cleared and marked, but the floor stays. Both ways out raise the floor to C or above.** | The one fence proves 1 and 3, the verdict 2, and one more wait 4. |

## The rule

The record gains `canary {generation, percent, bake}`. It is a field of its own, since `staged` must be free for the retreat.

1. **Clear.** C passes all of today's commit rule: holds, copies, trial, probe, and the verdict `cleared`. The write that would raise the floor moves C from `staged` to `canary`, with a share of 0.
   From here on, no command can report it dead.
2. **Announce.** The leader writes the marker `floors/canary-C-MANIFEST`, and waits 6.6 s under one epoch, as for an acknowledgement. Every gateway with a permit then knows of C.
   The marker lies among the floors so that a renewal through the store is still one listing. Release 0.5.0 passes over names there that begin with a letter.
3. **Open.** The leader sets the share. `publish --canary` returns when the serving gateways have echoed that write.
4. **Promote** is today's commit of C, with copies and probe checked again, and then today's acknowledgement.
5. **Retreat** stages a rollback R > C to N's manifest, and sets the share to 0 in the same write. R shares N's memory, so nodes hold three ids and two manifests, and load nothing.
   It meets no hold and no trial, since its model is serving. Its acknowledgement is promise 3.

A gateway chooses before it pins. It takes C if it knows a canary above its highest floor, and either the key's hash is under the share or `min_generation` is above the floor. Otherwise it takes the floor.
It never unlearns a canary; only a floor at or above C ends one. The share needs no fence, because either choice is a right answer.
A gateway that has not loaded C answers keys from the floor, but must refuse `min_generation` C, so it reports itself unready as it does without the floor.

Step 2 is the easy one to miss. Without it, a caller gets C from one gateway and is refused by another that has not yet heard, for up to a permit's life.

## Failures

| Event | What happens |
|---|---|
| etcd is wiped, or restored to before step 1 | A canary marker above the highest floor brings C back with a share of 0, as `CatchUp` brings back a floor. The share and the bake are lost, so the leader retreats. Dropping C would break 4. |
| etcd is restored to before a retreat that has no marker yet | C is open again. The rollback has not returned, so no promise is broken. The bake begins anew with the epoch. |
| etcd is restored to before a promotion that has no marker yet, and a retreat follows | Some gateways have floor C, and R is above it. |
| Promotion and retreat race | Both swap the record. A retreat that comes second is an ordinary rollback, and a promotion that comes second is refused. |
| The publisher dies, or its `--timeout` ends | The bake is in the record, and the leader ends it. A timeout after step 1 is a retreat. |
| The store is away when C turns out bad | R cannot be claimed. So the leader sets the share to 0 first, by itself. Only callers that send C as `min_generation` still reach it. |
| `abort`, or another publish | Refused, naming `rollback` and `promote`. |
| A node or controller runs 0.5.0 | Step 1 waits for `old-nodes`. |

The leader would claim an id, which only commands do today. Two leaders may each claim one, and the swap lets one through.
The past must count a canary marker as service, so that a retreated model is held as `rolled-back` when it is published again.

## The bake

Gateways count answers, refusals and latency for each generation. The leader compares C with N over the same time, so that an overload counts against neither. Promotion needs positive evidence:
the whole bake under one epoch, enough answers from C, and the judge's consent. Anything else ends in a retreat. Keeping the elapsed time in the record would spare a new leader the repeat,
but a restore could then bring back time from before an objection.

## What the simulation must catch

It needs callers that send the highest id that they have seen, and a check of promise 4. Then plant these:

| Mistake | Expected violation |
|---|---|
| Open before the verdict | 2 |
| No wait in step 2 | 4, briefly |
| No canary marker | 4, for good, after a wipe |
| Retreat by clearing the field | 3 and 4 |
| A gateway pins a canary that is below its floor | 1 and 3 |
