# The commit rule with a canary

## The problem

A new model goes to all users at once. The trial drops its answers, so it cannot see engagement, and it misses rare requests (B342). A canary serves a share of users first.
That breaks the assumption under every promise so far, that only the floor answers. With floor N and canary C, these must hold through lost controllers and a wiped or restored etcd:

1. No answer is older than an acknowledged floor.
2. A generation that is reported dead has never answered.
3. Once the canary's rollback has returned, no answer names C.
4. A caller that has seen C and sends it as `min_generation` is not refused for that, at any gateway, then or later.
5. From the return of `publish --canary` until a retreat is ordered, every gateway gives C the same keys, unless it has failed to load C.

## Options

| Option | Outcome |
|---|---|
| A. The staged generation answers its share, and `abort` ends it | Breaks 2 and 4: C has answered, and the floor stays below it for good. 3 would need a second fence. |
| B. Commit C, and let the predecessor answer the other share | The floor no longer bounds answers from below, so 1 needs a new proof. A gateway that goes by the store's markers sends everyone to C. |
| C. Give the stable model the id C + 1 at once, so that retreat is free | A caller that has seen C + 1 can never be moved to the canary, and promotion needs a third id. |
| D. Make the canary another model, behind a route | Promotion is then a second rollout, and `min_generation` means nothing between the two. |
| **E. C is cleared and marked, but the floor stays. Both ways out raise the floor to C or above.** | The one fence proves 1 and 3, the verdict 2, and one more wait 4. |

## The rule

1. **Clear.** C passes all of the commit rule: holds, copies, trial, probe, and the verdict `cleared`. The write that would raise the floor names C as the record's `canary` instead. From here on, no command can report it dead.
2. **Announce.** The canary is a third part of the `Fence`, beside the floor and the takedowns. So the existing code writes its marker, waits 6.6 s under one epoch, and restores it after a loss of etcd.
   The marker lies among the floors, so that a renewal through the store is still one listing. Release 0.5.0 passes over names there that begin with a letter.
3. **Open.** The acknowledgement of that fence opens the share. That raises the fence again, so it gets a marker and a wait of its own, and `publish --canary` returns after those.
4. **Promote** is the usual commit of C, with copies and probe checked again.
5. **Retreat** closes the share, which also raises the fence. Then the leader claims R > C for N's manifest, and commits it without holds or a trial. R shares N's memory, so nodes hold three ids and two manifests. Its acknowledgement is promise 3.

A gateway chooses after it has pinned both. It takes C if the key's hash is under the share, or if `min_generation` is above the floor. It never unlearns a canary; only a floor at or above C ends one.
The hash is seeded with C's id, so that the same users do not try every new model.

Step 2 is the easy one to miss. Without it, a caller gets C from one gateway and is refused by another that has not yet heard, for up to a permit's life.
R has no such step: between its commit and its acknowledgement, gateways may differ as in any cutover.

## What changed from the first design

| First design | As built | Why |
|---|---|---|
| C leaves `staged`, which is then free for R | C stays staged until R takes its place | Placement, fetching, loading and the item log all follow `staged`, and needed next to no change. The price: a node that starts during a retreat does not load C. |
| `rollback` claims R | It only gives the order, and the leader claims R | One path for operators, bakes and restores. The share closes even while the store is away. |
| Old nodes hold the canary for `old-nodes` | `--canary` is refused until the record has format 2 | An old *controller* would have ignored the terms, and committed it to everyone. |
| A gateway without C is unready | It waits for C only until its first load succeeds or fails | A canary whose tower keeps dying would have taken every gateway out of service. |
| The share needs no fence, because either choice is a right answer | It is part of the fence | Keys changed sides between gateways ([B1627](bugs/B1627-a-cut-off-gateway-misses-the-opening.md)). |
| A tower's failures are counted | The floor gets the request too | Its caller is answered, and one request is proof where a count needs hundreds. |

## Failures

| Event | What happens |
|---|---|
| etcd is wiped, or restored to before step 1 | The marker, or a gateway's status, brings C back without its terms, so the leader retreats. Dropping C would break 4. |
| etcd is restored to a canary that has long ended, and something orders a retreat | R would get the highest id, and roll the cluster back to an old model. So the leader reads the store's fence before it claims R, and a catch-up withdraws a staged R. |
| etcd is restored to before an order | A closed share's marker, or a gateway's status, brings a retreat back. `promote`, and `rollback` until R is staged, also give their order again. A `rollback` whose R is forgotten fails, as any does. |
| Promotion and retreat race | A retreat overrides a promotion that is not committed. After the commit, `rollback` is an ordinary one. |
| The publisher dies, or its `--timeout` ends | The bake is in the record, and the leader ends it. A timeout after step 1 is a retreat. |
| A rollback to another model than N | The retreat comes first, since three manifests may not fit. If that is stuck for 60 s, the rollback takes its place. |

The past counts a canary's marker as service, so a retreated model is held as `rolled-back` when it is published again, whatever the reason was.

## The bake

Gateways count answers, failures and latency for requests with a key, on both sides. Others are not drawn at random, so they are left out. The leader compares C with N over the same time, so that an overload counts against neither:
over the whole canary, and over the last 30 to 60 s, so that good hours do not hide a bad minute. C is worse if its share is over twice N's, plus what the service's targets allow, plus five standard errors.
With equal chances, 900 simulated runs of 100 looks each never found it worse. Real failures come in batches, so it must also stay worse for 5 s. Latency under 40 ms is not judged.

Promotion needs positive evidence: the whole bake under one epoch, 20 answers from C, and the judge's consent to a question asked after both. Keeping the elapsed time in the record would spare a new leader the repeat,
but a restore could then bring back time from before an objection. The guards also watch a canary without a bake. One caller can end a canary with one request that only its tower refuses, as one can hold a trial. `accept --for refusals` does not waive that.

## The simulation

The checker takes every gateway with a permit to be answering from the canary that it knows. Once any gives C to a caller who did not ask for it, each must know C or something later, and in the end the floor must reach C.

| Planted mistake | Violation | Seeds that found it |
|---|---|---|
| No verdict before the canary | 2 | 14 of 100 |
| No wait in step 2 | 4, briefly | 87 of 100 |
| No canary marker | 4 | 5 of 100 |
| Retreat by clearing the field | The floor stays below C for good | 22 of 50 |
| A gateway pins a canary that is below its floor | 3 | 84 of 100 |
| The leader does not see the gateways' failures | A bake passes a canary that fails | 3 of 100 |
| A silent judge counts as consent | A bake passes without consent | 5 of 100 |
| No marker for the open share | 5 | 1 of 200 |
| No wait after that marker | 5 | 160 of 200 |
| A gateway answers while it loads an open canary | 5 | 2 of 200 |
| No marker for the closed share | C keeps its keys during a retreat | 4 of 200 |

The first row's count includes ordinary publishes in the same storms. The unchanged code broke no promise in 12,000 seeds, with 3,912 promotions, 8,437 retreats and 43,416 restores or wipes of etcd. Runs without canaries have the same totals as before, to the digit.

Two guesses were wrong. A storm twice as long with 80% canaries opened only 24 in 300 runs, since faults and later publishes end most rollouts early. So the storm now begins at a random moment of a canary's life: 1,185 opened in 1,500 runs.
And clearing the field breaks no promise at once, as we had expected: gateways never unlearn C, so the leader restores it again and again.

The simulated nodes do not share memory. So the limit of two generations excuses a canary beside any later one, and only a cluster test shows that a retreat loads nothing.

## On a cluster

`tools/chaos.py --canaries` ran for 300 s on 2 shards of 3 replicas, with overlapping pauses, kills, wiped disks and cuts. Two canaries were promoted and three rolled back. The checker passed 55,743 requests, 8,867 of them against brute force.
`tools/upgrade.py` from 0.5.0 had 42,349 of 42,349 answers complete. What a canary costs is in [several-models.md](several-models.md).
