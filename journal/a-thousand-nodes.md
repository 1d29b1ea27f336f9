# A thousand nodes

## One machine

`bench/many_nodes.py` on 32 cores of an AMD EPYC, with disks in memory: 143 gateways, 857 replicas, 20,000 items, 20 requests/s, and a replica replaced every 3 s. One run, just after [apertures](gateways-times-replicas.md) came in.

| Step | Seconds | Generations read from the store | Cores of etcd's leader |
|---|---|---|---|
| Idle | | | 0.85 |
| Publish | 36.5 | 1.14 | 1.20 |
| with no controller for 30 s | 62.6 | 1.21 | 0.98 |
| with the leading controller killed | 37.0 | 1.14 | 1.18 |
| with etcd's leader killed | 38.3 | 1.14 | 1.54 |
| with a zone killed | 33.1 | 1.14 | 0.93 |
| Rollback | 20.1 | | 1.24 |
| Takedown | 7.1 | | 1.04 |
| A shard is served again after all its 54 copies are killed | 7.1 | | 1.19 |

Of 6,013 requests, 1 was refused and 144 were partial, all of those while that shard was lost. The checker found no wrong answer. p50 was 6 ms and p99 229 ms.
The lost shard is back so soon because churn brings a newcomer within 3 s. In a still fleet the simulation takes 23 s.

A publish spent 4 s in the command, 14 s until the nodes were ready, 8 s in the trial and 6 s on permits. So the fleet's size shows in under half of it. The next bottleneck is etcd's leader, whose load is linear in the nodes.

The store was read 2.2 times over before, because each shard's reader also read the 255 kB manifest. An order now names a peer that has it. Sending all of a set's shards to one reader would have saved less, and made that reader the rollout's pace.

### Again, with canaries, models and the item log in the controller

One run of 01e9214a, in the same way. The cluster had one model and added no items.

| Step | Seconds | Generations read from the store | Cores of the busiest etcd |
|---|---|---|---|
| Idle | | | 0.97 |
| Publish | 38.6 | 1.14 | 1.37 |
| with no controller for 30 s | 68.3 | 1.15 | 1.30 |
| with the leading controller killed | 43.2 | 1.02 | 1.43 |
| with etcd's leader killed | 41.0 | 1.12 | 1.28 |
| with a zone killed | 38.8 | 1.47 | 1.13 |
| Rollback | 20.5 | | 1.60 |
| Takedown | 7.1 | | 1.22 |
| A shard is served again after all its 54 copies are killed | 6.9 | | 1.52 |

Of 6,553 requests, 2 were refused, in the rollback, and 139 were partial, all while that shard was lost. The checker found no wrong answer. p50 was 7 ms and p99 138 ms, and 777 ms in the rollback.
An idle gateway took 0.019 cores and 179 sockets, against 0.014 and 156 among 250 nodes. The first publish took 31 s, and 2.6 cores of the busiest etcd.

Publishes were 2 to 6 s slower than before, which one run cannot tell from noise. With a zone killed, the store's readings came close to the aim of 1.5. We guess that the killed nodes had read files that others then read again.

## The question for separate machines

On one machine a lost zone is killed, so its sockets answer with a reset at once, etcd writes to memory, and nothing uses TLS. Nodes that share a host also take turns at a rollout.
So that run cannot say this: **do 143 gateways and 857 replicas roll out with TLS and etcd on disks, all at once, when a zone is cut off in silence?**
The apertures matter most there. A gateway must find that a third of its copies are gone and dial others, and the reports on reach must condemn no sound replica.

The smallest cluster has three zones, each with a machine for etcd and a controller, and enough machines for a third of the nodes. One machine used 12 cores on average and over 20 in rollouts,
and TLS and the tunnels add to that. So each zone gets two of 8 cores. One more machine has the store, the operator and the load.

## The answer

Yes, and it found a bug. Ten virtual machines with 64 cores in all, 22 core-hours, 100 requests/s, and a replica replaced every 3 s. Each node posed as a machine of its own, so none took turns.
Traffic went through tunnels, and from the third minute on, one machine had 3 to 4 of its 8 cores stolen, which raised p50 from 8 to 22 ms.

| Step | Seconds | Partial | Refused |
|---|---|---|---|
| Publish | 30 | 0 | 0 |
| with a whole zone cut off for 80 s, and etcd's leader in it | 29 | 0 | 49, as it healed |
| with one zone's nodes cut off from the others' for 70 s, but not from etcd or the store | 45 | 481 | 72 |
| the same, after the first fix of [B1082](bugs/B1082-a-cut-off-zone-tries-every-peer.md) | 41 | 117 | 83 |
| Rollback | 16 | 0 | 265 |
| Takedown | 8 | 0 | 0 |

The checker found no wrong answer in 55,146 requests. In the second kind of cut, the 285 or so replicas that were counted out of reach matched the cut zone's number, though a third of each other replica's gateways reported it.

`status` then listed 857 problems, and did not say that one zone was cut off. Above five replicas it now gives a line for each pair of zones.

Refusals came when all 167 nodes of a machine loaded a rollback at full priority, or made their TLS connections anew, and its 8 cores were full. We take that for an effect of the packing, but have not shown it.
The run says nothing about latency at 1,000 nodes under real load.

## Open

- The second fix of B1082 and the interleaving of zones came after both runs. They have unit tests, and one run of 250 nodes on four cores of an overloaded machine: no wrong answer, no partial one but for the lost shard,
  220 of 8,299 requests refused, publishes of 40 to 96 s, and a rollback of 28 s. Two of its rollouts asked for an operator, for 19 s and 3 s, and then went on by themselves.
  In the first, hardly a node got ready for 30 s. We guess that in the second a shard's spare waited for its turn behind all copies of the others, so shards with no spare now fetch first. That has only a unit test.
- An upgrade from 0.5.0 has not been run since listings stopped following rollouts.
- A cutover does not wait for replicas that most gateways cannot reach. The gateways of their own zone may have no others, and answer in part until those have loaded.
- When a zone returns, up to 18 replicas change sets before the reports on reach have cleared.
