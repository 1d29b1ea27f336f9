# Partitions, and placement that keeps still

[B55](bugs/B055-roster-forgets-stopped-replicas.md), [B57](bugs/B057-quiet-watch.md), [B69](bugs/B069-rollout-never-ends-when-sets-shrink.md) and
[B272](bugs/B272-shard-a-copy-short-for-five-minutes.md) have since closed what this leaves open.

## The problem

At 9a81d4b no move lost a copy, but tests with real partitions and uneven fleets showed two other kinds of fault. Some nodes acted on evidence
that proved too little. And placement answered a small event with a large move, which the simulation could not see, as it counted no moves.

## A gateway without etcd

It renewed its permit through the store, and asked the replicas that it knew what they held. But it never heard of joiners. Once shards had
moved to them, its answers were partial for good while `/readyz` said 200. A gateway that woke from a pause did the same until etcd's news came.

| Option | Why, or why not |
|---|---|
| Refuse a partial answer while etcd is silent | With etcd down for all, one lost shard would then stop all serving. |
| Let a replica name its successors | A drained replica is stopped, and can name nobody. It also needs a new frame version. |
| Drop no copy while a gateway is missing from etcd | A gateway that is cut off looks like one that was shut down. |
| **Keep the addresses in the store** | A gateway with neither etcd nor the store has no permit, so this covers every gateway that answers. |

We only reasoned about the first three. The roster holds no shards, so a rollout does not change it. It costs a gateway one listing beside each
permit round through the store, and the leader a listing and a read every 10 s. A gateway without a permit waits for the reading, and one with a
permit does not, so a slow store lapses no more permits than before. A gateway that restarts during an outage of etcd now serves too.

The first version still gave 4 partial answers in 2,036. The gateway had asked the joiner in the middle of its loading, and trusted that word for 250 ms,
while the drained replica was stopped at once. Now a replica whose shards have just changed is asked again whenever one is missing.

A joiner is listed within a second, and a copy goes 7 s after the join at the earliest, while a permit lasts 5 s. We did not make drops wait for
the roster, since a full store would then stop every repair. So a gateway can still answer in part, and say so, if it has lost etcd while the leader
cannot write to the store. The same holds, for up to 40 s, if its calls to etcd work and its watch has gone quiet.

## Evidence that proved too little

| Taken as proof | What went wrong | Now |
|---|---|---|
| A TCP connection, of reach | A proxy accepts what it cannot forward. Three joiners behind one cut half of the shards to one usable copy. | A reply to an inquiry |
| No wait for a probe, of a leader's health | The retry came 1.5 s after a probe began, and a dropped packet takes 2 s to time out. So the leader probed for ever, and never reported it. | The retry counts from the end, and a turn that gets nowhere counts toward giving way. |
| Any gateway's failure, of a successor's fault | One gateway that reached nobody held up all moves. | A copy stays only for gateways that reach it and not its successors. |

For the last, we considered ignoring a gateway that fails on most replicas. But nine broken joiners beside three sound replicas look just like that.

## What one mishap moves

`SimulateMishap` brings a fleet of 8 to 37 machines to rest, with 48 shards and uneven zones and cores, and strikes it once. Of 40 runs each:

| Mishap | Bound | Before: runs that failed | Before: copies moved | Now: copies moved |
|---|---|---|---|---|
| None | No set lies in one zone | 9 | 0 | 0 |
| Three restarts, 20 s apart | No move | 35 | 1,077 | 0 |
| A machine is away for 90 s | Eight machines' shares | at least 8 | 2,108 | 394 |
| A machine loses etcd for 14 s | No move | 0 | 0 | 0 |
| A spare with room for one shard joins | No move | 40 | 3,321 | 0 |
| A drain, while one gateway reaches no replica | The drain ends | 37 | 1,077 | 1,182 |

None of these runs fails now. With 400 seeds, one slow reboot moves 46 copies where the bound is 40. The earlier runs of the third row were judged against twelve shares.

- **Zones.** There are no more sets than machines outside the largest zone. Without a limit, one machine with a mistyped zone would turn 16 sets into one,
  so this rule gives up at most half of them, and `status` warns beyond that.
- **Small machines.** Up to one in eight, or a single one, is treated as drained if the rest then fit in fewer sets. The eighth is a guess at where lost cores outweigh a wider fan-out.
- **Flapping.** A replica was watched for 15 s after its third return, and that time counted as failure, which is just enough to lose its place.
  Now only time away counts, and time spent loading if it stops again before it serves.
- **Absence.** While every set can keep two members, the sets stay for 5 minutes. The price is that a real loss leaves some shards a copy short for that long.

Our wrong guesses, which the simulation found:

- It was enough to stop counting the time in which a flapping replica serves. One with twelve shards took over 15 s to load, and lost its place.
- The longer wait needed to hold only for the count of machines. The new rule for zones still gave up after 60 s, and moved up to 146 copies.
- A slow reboot then moved little. It moved 1,119, mostly in trades for even cores that the return undid. Forbidding every trade meanwhile gave 278,
  but left sets in one zone. Allowing those for hosts and zones gives 394.

## A replica's memory

Placement gave shards 90% of the limit, and waiting scans took another 25%. Lowering the first would have cut running fleets anew, and a fixed tenth for scans
would have dropped frames on replicas with room to spare. Scans now get what the loaded shards leave, up to the quarter, and at least the 32 MiB that a load keeps free.

## What is still open

One storm in 10,000 (`GENPIN_SEED=9752`) leaves a rollout waiting, while the old generation serves whole. Its sets become fewer during a rollout, before an earlier move
has ended, on machines with little room. Staged copies of leaving shards then take the memory that the move needs. A node would have to give those up for a copy of the floor.

The simulation has no frames, probes that take time, or gateways' lists of replicas. Cluster tests cover the roster, the dead proxy and the leader behind a firewall.
