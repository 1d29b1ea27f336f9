# Placement in a fleet that is never still

This changes the rules of [rows.md](rows.md) and [partitions.md](partitions.md).

## The problem

At 769a8c3, four tests of the whole fleet could each stop a move anywhere in it: no lull in joins and restarts, any machine in the middle of a move, any
machine awaited, and a staged generation. While the number of sets waited for that lull, nothing at all was assigned. A large fleet always fails such tests.
[B811](bugs/B811-replacements-get-no-shards.md), [B812](bugs/B812-restarts-stop-repairs.md) and [B814](bugs/B814-unreached-replicas-take-the-catalog.md) came of it.
Two more faults were hidden behind them. Replaced machines were counted for 5 minutes, so a fleet under churn seemed 100 machines larger than it was. And a copy
was let go only when *every* member of its new set was ready.

## The design

| Question | Options | Choice |
|---|---|---|
| What may wait for the fleet? | A bound on the old lull, or no lull but for the number of sets | The second. With a bound alone, every repair in a rolling restart would take that bound. Only a new highest count of replicas prolongs the wait, for two minutes at most, and the present sets go on being filled. |
| How large is the fleet? | A sliding maximum in the leader; or each arrival replaces a departure, the oldest or the newest | The newest, marked in its plan, so that it outlasts the leader. With the oldest, a fleet that has shrunk always seems just to have done so. |
| When may two sets exchange machines? | When the fleet is calm, when those two are, or when the move is right whether or not their absent members return | The last. At a row width of 2, neither set is ever calm. |
| A shard has no copy, and no set can give | Fewer sets at 60 s, or a stand-in at 15 s | The stand-in. It costs one copy, and a return undoes it. |
| Most replicas fail | Freeze everything, or keep the sets and go on mending empty ones | The second, since a scale-in by three quarters looks the same. Only replicas that run and are out of reach keep their places. |
| How are moves searched? | Over pairs of machines, or over kinds of like machines | Kinds. |

We only reasoned about the options that lost. The code is not shorter than before. It is in six units with one job each, and the waits are one table, `standing.h`.

## The simulation

`src/simulation/fleet_churn.cc` plays 12 upheavals, each in a still fleet, with a replacement every 3 s, and with a restart every 3 s. Leaders change about once a minute.
On 24 to 100 machines with four seeds, the rules of 769a8c3 fail 21 of the 36 stories, and these rules none. On 1,000 machines, the worst of four seeds:

| | Still | Replacements | Restarts |
|---|---|---|---|
| A lost set is served again after (with a 6 s lease, and 4 s to load) | 23 s | 9 s | 21 s |
| Replicas that changed sets: with no upheaval | 0 | 0 | 0 |
| to even out after being halved | 28 | 0 | 28 |
| for a firewall of 400 s | 0 | 14 | 0 |

Placement's mean turn after the halving took 1.7 ms of CPU, and its longest 7 ms. The earlier rules took 20 and 694 ms, and did not even the sets out.
On 5,000 machines a turn took 9 to 13 ms, and the longest, for another row width, 230 ms. The earlier simulation's 10,000 storms, with and without old views, had no violation.

Wrong guesses that it found:

- **A newcomer should join the set with the fewest working members.** Behind a firewall none works, and all 133 newcomers went to the first set.
- **"Over half" is enough of a test.** A starved gateway hovers around half. The state now lasts until three quarters work, and 15 s more, as gateways find replicas again one by one.
- **Clearing the failed time when that state ends would do the same.** Those that were really lost were then waited for twice, 827 s in one storm.
- **Any recovery in such an outage should clear a replica's record.** A full disk seems to recover whenever it is given other shards, so it moved for ever (storm 2527).
- **While most fail, nothing should be evened out.** Exactly half lost, and one restarting, is most. Sets then stayed uneven for five minutes.
- **A machine may always move for a set that lacks copies.** The few in reach moved again and again, until each held four sets. Now one that is handing over may only go back.
- **Every gain in evenness is worth a move.** 60 replacements in a small fleet caused 109 moves. While machines come and go only large gains count, which left 54.
- **A quarter of any set may be unready at a handover.** That let a change of the row width lower the ready copies from 6 to 5. It now holds only for members that are starting.
- **A drain never waits for a lost machine.** It did, if that left its set short. Stand-ins now count as a drained machine's successors.

Our first checks were wrong in four places. They counted members where placement evens out cores. They blamed it when churn killed a shard's new holder before it had loaded.
They allowed a starved gateway 1.5 times the copies, though it reports under half of the replicas for minutes on end, which are then rightly made up for; the bound is now 2, and 1.25 behind a firewall.
And they expected a rollout to end under any number of elections, and with two copies. Each new leader starts its 60 s of patience again, and with two copies a probe nearly always meets a dead machine.

## Real processes

`bench/many_nodes.py --nodes 250` on four cores of a busy machine, one run: 35 gateways, 215 replicas, 20,000 items, 20 requests/s, and a replica replaced every 3 s.

| Step | Seconds |
|---|---|
| Publish | 47 |
| Publish with no controller for 30 s; with the leading controller, etcd's leader, or a zone killed | 73; 44, 40, 38 |
| Rollback | 26 |
| Takedown | 7 |
| A shard is served again after all its 14 copies are killed | 7 |

Of 6,037 requests, 3 were refused and 115 were partial, all of those while that shard was lost. The checker found no wrong answer.

Each rollout read 2.2 times the generation's 14 MB from the store, and 2.5 with the zone killed. We first took the excess for every node reading the manifest, but it was the same at 140 nodes.
It matches the 255 kB manifest being read once for each shard and once for the tower, which does not grow with the catalog. With 80,000 items on 112 nodes it was 1.3, as that predicts.

A later survey had 14 gateways and 86 replicas on one core of a busy machine, with 6,400 items and 20 requests/s. It is one run, and did not check the answers' contents.
That core was mostly 80 to 100% busy, and half of the requests timed out in one step with no fault at all. So the counts of readers and moves hold, and the times and failures say little.

| Step | Seconds | Most readers of the store | Requests that failed |
|---|---|---|---|
| Publish | 86 | 8 | 176 of 1,788 |
| Publish with no controller for 30 s; with its leader killed; with etcd's | 84; 61; 49 | 8 | 179 of 4,210 |
| Rollback; takedown | 42; 7.5 | 0 | 634 of 976; 0 |
| Publish, rollback and takedown while a node is killed and restarted every 3 s | 61, 34, 7.5 | 8 | 376 of 2,444 |
| A zone killed for 75 s; all ready after its restart | 26 | 0 | 0 of 1,553; 185 of 907 |

No answer was partial, and no step needed an operator. Each of those publishes opened 133 or 134 of the store's files, with a controller or without. The restarts moved no copy, and 7 of the zone's replicas came back to another set.

## Costs and what is open

- A reboot of 90 s moves 657 copies in 40 runs, where it moved 324, since sets are now evened out after 60 s.
- After a real loss of over half, the sets become fewer after 5 minutes and not 60 s. Shards may have one copy until then.
- Replicas that join before a change in the number of sets start to fetch shards that they will not keep.
- With 100 seeds, 2 of the 3,600 small runs failed, for [B1080](bugs/B1080-restart-behind-a-firewall.md) and [B1081](bugs/B1081-restarts-look-like-crashes.md). With 400 seeds 5 of 14,400 then failed, and now none does.
  Three were [B1422](bugs/B1422-a-lost-shard-waited-too-long.md). In two (`Restarts_Firewall`: 177, 387) the story was wrong. It lets each replica through with a chance of a half each second,
  so one stayed cut off for over 15 s after the firewall was lifted, and was rightly made up for. It still allows no move until then, and afterwards two for each replica that was still cut off.
  A longer grace would have passed too, but a real gateway dials a listed replica every second, so nothing else calls for one.
- [B343](bugs/B343-very-uneven-zones.md) stays. Nothing here tells a small zone from a mistyped one.
