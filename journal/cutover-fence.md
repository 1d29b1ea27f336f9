# The cutover fence

## The problem

Once `publish` returns N, no response may be older than N. The hard case is a gateway that is paused or cut off during the
cutover: it cannot be told, and cannot be told apart from a dead one. The feed must also outlast an etcd outage.

## Options

The first three rows come from the design study before the build. Its model had one gateway and discrete time, with no drift, rollout
steps, takedowns or `recover`. Only the winner was built.

| Design | Outcome |
|---|---|
| Wait until every gateway confirms, or its etcd lease ends | A dead gateway delays each acknowledgement by a lease, and an etcd outage stops the feed after one. An etcd election restarts leases. |
| Permits from etcd or from a majority of replicas | Safe in the model (37 million states with 4 witnesses), after six repairs. It needs terms, resignations and a grace time that can stall an acknowledgement. |
| **Permits from etcd or the store** | The same guarantees in 99 thousand states. Its first draft read the store only at start, and the model revived an old generation through a paused gateway. |

The price is fixed: 6.6 s for every acknowledgement, however healthy the cluster. On 8 shards × 3, a rollback took 7.0 s and a
takedown 6.9 s. A generation comes every two hours, so we did not add a fast path in which gateways confirm.

## What changed while building it

Each hole below was found by reasoning about a restored etcd. The original rule was then kept as a planted bug in
`src/simulation/`, which confirmed it. The counts are of 10,000 seeds.

**A dead mark that is only checked is not enough (45 seeds).** The controller looks, finds no mark, and commits 9. A gateway serves
it. etcd is restored to when 9 was staged, before the marker is written. An operator aborts 9 and is told that it never served. Now
both sides *create* one object, `cleared` or `dead`, and the first wins. It costs a write in place of a read. We considered making
`cleared` the commit point itself, so that no outcome is ever uncertain. Then a generation whose shard dies just after clearance
could be neither aborted nor safely committed, so the command reports the uncertainty instead. The verdict comes after the probe, so
that the common abort, of a rollout stuck on a dead shard, is never the uncertain kind.

**An epoch for each takeover is not enough (1 seed).** The controller marks takedown list 1 and starts to wait. etcd is restored
to before that list, under the same epoch, and gateways renew against the old one. The list is put back in force, and the controller
acknowledges on its old timer. Now every write by a controller draws an epoch, and a wait starts only under an epoch that was written
with its fence. For the same reason the swap compares the record's value and not its revision, which a restore makes repeat.

**A floor can be known only to a node.** After a restore between commit and marker, gateways stay on 9 and keep its predecessor
until an acknowledgement that the store gives no reason for. So nodes report their floor, and the controller raises the record to it. Any
floor that a node has seen was once committed, which makes this safe. A wiped etcd still waits for `genpin recover`, because only the
operator knows that the old one is gone.

**Waits overlap.** If each new takedown restarted the wait, a takedown every five seconds would block cutovers for ever.

## Wrong guesses about the simulation

We expected faults at random times to be enough. With those alone, the missing store check was first found by seed 9,442, and the epoch
bug by none of 10,000, because the controller mends a restored etcd within a second. Two aimed faults were added: a restore just as a
paused gateway wakes, and a burst just as the fence rises. The counts became 18 and 1. That is still thin, so a clean run says less about the
epoch rule than the transcripts in `rollout_test.cc` do.

Running the blocking production code on fibers, in place of a model written as state machines, was cheaper than feared: about
7 ms of CPU a seed. It found no violation in the unmodified code in 100,000 seeds, with 210,065 commits and 334,769 restores or wipes of etcd.
