# Placing copies in rows

[partitions.md](partitions.md) and [placement-under-churn.md](placement-under-churn.md) have later changes to these rules.

## The problem

Placement made any two machines share as few shards as possible, so that many would carry the load of a lost one. A request then went to
nearly every machine, and each further machine made the fan-out wider and the tail worse. A skeleton of the request path, on 144 one-core
replicas at 200,000 requests/s, had a p99 of 30 to 33 ms as 16 sets of 9, and 68 to 307 ms as 48 sets of 3.

It also believed what a replica said of itself. Three joiners with a wrong `--advertise` took shards from working replicas for good. A full
disk or a crash loop kept its shards, as each return began the 60 s again. With one replica lost, a change of the shard count never ended.
The last commit with that placement is 3368a36.

## Three rules in place of eight steps

1. **Choose the number of sets.** It grows only for machines that are trusted, and shrinks only for those that have failed for 60 s.
2. **Put each machine in a set,** by a greedy fill and a local search over one cost: copies, hosts, zones, cores.
3. **Drop a copy** only when gateways can use those of its set.

The first two may be wrong about a machine at the price of some copying. Only the third can lose anything.

| Question | Options | Choice |
|---|---|---|
| Which shards has a set? | Runs in proportion to each set's cores, or even runs | Even runs, which follow from the number of sets alone. With the other, every loss would move shards between sets. Cores are evened out by choosing members. |
| Who says that a replica is in reach? | The controller's probe, the gateways' links, or a check of their own | Their own check. A controller is often on the other side of a firewall, and must also know about a joiner that has no shards yet. |
| What becomes of a machine that fails? | Take its shards away, or leave it in a set uncounted | Uncounted. With no shards a full disk has no problem to report, so it would look well and be given shards again. |
| Where is failed time kept? | In the leader, or in the plan | The plan. A leader that was stuck gave way every 11 s, and took the count with it. |
| Which of two processes keeps a name? | The later, or the earlier | The earlier, unless the later is at the same address, which is a restart. |

## What the simulation found

`src/simulation/fleet.cc` runs the real placement and commit rules through 300 s of joins, drains, resharding, rollbacks and
broken machines. The broken ones then stay broken. Runs with a violation:

| | Earlier rules, of 1,000 | Rows with the earlier commit rules, of 1,000 | Now, of 20,000 |
|---|---|---|---|
| A move lowered the usable copies | 314 | 1 | 0 |
| A rollout never ended | 141 | 9 | 0 |
| A shard never regained its copies | 88 | 0 | 0 |
| A cutover left a shard with no usable copy | 75 | 20 | 0 |

Our wrong guesses:

- The commit could stay as it was. It counted copies that no gateway could reach, and waited for half of a set that included full disks.
- A lost machine with no shards need not be remembered. One that flapped was then new at each start, and the lull never came.
- Any better seating is worth a move. A flapping machine made two others swap sets again and again, until they held both sets and had no
  memory for the rollout. Now a machine moves during a rollout, or during another move, only to give a set its copies.
- The simulation was too strict in three places when the middle column was measured. It blamed the controller for a machine that had
  gone out of reach 2 s before, let a staged copy load ahead of a serving one, and expected a cutover to spend a drained machine's spare copy.
- A drop in the second of a commit was harmless. A machine short of memory drops the staged copies that it is handing over, and in one run
  of 10,000 the commit had counted one as the spare. Placement and the commit now share one test for such a copy.

The test with a single copy found one more on a real cluster. A gateway that had asked a replica what it holds also learnt of shards that it
was about to drop. The replica later refused the whole frame, and was not asked again for the rest: up to 12 refused requests in a run.

## Upgrades

A gateway speaks only to replicas with its frames, so for a while there are two clusters. Restarting by zone is safe only if every zone holds
every shard, and Kubernetes restarts by ordinal. Speaking both frames would have kept the old scan alive. Instead, `status` works out which nodes
can be spared, and neither a move nor a commit takes a release's last copy. From 3368a36, with nine machines that formed rows meanwhile and a
publish in the middle, all 14,754 answers were complete.

## Figures

On one busy machine, with small catalogs. A rollback to another shard count with a replica lost took 7.8 to 8.7 s, where it had never ended. Twelve replicas
that 3368a36 had placed were in four sets of three 2.6 s after `cluster up` with this release returned.

## Costs and limits

- The number of sets is rounded down. Five machines with three copies form one set, and each holds the whole catalog. If that does not fit,
  the sets stay as they were, and one is a copy short.
- Sets differ by one shard. At 48 sets of 64 shards some have twice the work of others, so a width should divide the shards.
- A loss that changes the number of sets shifts most runs, so most machines fetch some shards.
- Gateways look at a replica that was in reach only every 10 to 20 s. A firewall that closes in between may cost a copy until the repair.
