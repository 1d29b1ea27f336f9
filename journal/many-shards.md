# Many shards in a process

## The problem

With a process for each copy, a gateway sent 64 frames for a wave and merged 64 replies, and every process prepared
every query. On 8-core machines that is eight times the fixed cost that one process would pay. A process for each machine
needs placement, fetching and the commit to count copies rather than processes. Adding machines and changing the shard
count need the same: a map from shard count and shard to processes, which can change under load.

## Where the shard count lies

| Option | Why not, or why |
|---|---|
| Only in the manifest | A node must fetch the manifest to learn which shards to fetch, and the controller must read the store to place them. With the store away, a replica could no longer catch up from its peers. |
| Only in the record | A floor that is raised from a marker, after etcd was restored, would lose its count, and nodes would drop their shards. |
| In the generation's key, and so in claims, markers and statuses | Chosen. It travels wherever a floor does. It is 0 for the cluster's first count, so stored records and markers mean what they meant. The simulation reshards in three runs of ten, and checks that no key loses it. |

Generations with one count share a layout. A layout for each generation would have made moves free, as each publish
fetches everything anyway. But a drain cannot wait for a publish, and a new tower on the same index would move data.

## How many shards a process may take

> Superseded by [rows](rows.md), but for the lull. The last commit with the code is 3368a36.

Nobody tells the controller how many machines there will be. A `--hosts` flag on the controller would have been exact,
but is one more number to keep right at every scale-out. So it waits for a lull in joining: 5 s, or as long as the wave has
lasted, up to 30 s. A wrong guess costs only copying, since later machines take over their share, and a shard that is not
loaded yet moves at once. The price is 5 s more for `cluster up --hosts`.

Repair was the hard part. A fleet of machines should re-create a lost machine's copies. A fleet of 192 pods, each sized for
one shard, must not: losing a zone would double up the rest. The rule needs no flag: a layout in which nobody owns two
shards stays so. That is kept on the nodes' disks, so it outlasts etcd. It also makes the upgrade safe, in which the
controller at first sees only one zone's replicas.

The first version also capped every process at what fits twice in its memory. That was wrong: the estimate is an upper one.
In a test with tight limits, three joiners stopped at 4 shards while the first three kept 12, and a wiped disk would not
have got its own shards back. Now the cap applies only to taking on more.

Consistent hashing would need no memory of the past. It was not built: with 8 copies a machine its loads vary by about
the square root of 8, a third, and the fullest machine sets every request's latency. A greedy fill and local search give
equal loads, and on 24 machines each shares its 8 shards with at least 12 of the 16 in other zones. The unit test that places 1,024 × 3 on
1,000 machines and repairs the loss of 50 takes under a second.

Equal loads outrank zones, as they did with one shard each. With four machines in three zones, strict zones would give two
machines every shard and the other two half.

## Moving without a gap

A process that loses a shard keeps it as `leaving` until the new owners are ready on both the serving and the staged
generation. It then stops listing it, and answers for 2 s more. The tests move shards that have a single copy, where any
gap would be a partial answer. Assignments have a version, because nodes watch their plans directly, and a restored etcd
would otherwise tell them to drop shards that they have since taken over.

## Getting a generation out

Copies were paced at 40 MB/s for each process, with four at a time on a machine. A gateway alone on its machine thus took
8 s for each 330 MB hop of its tree, and one process with 8 shards would have taken 65 s. The machine's 160 MB/s is now shared
among its processes. The controller hands out up to 8 small orders at once, so that 64 shards do not cost 64 round trips.

The first test of store reads found 1.107 times the generation's size. We blamed orders that were withdrawn in flight when
a queue was recounted. That bug was real, and is fixed, but the excess was exactly six manifests of 248 kB: each process
reads its own.

All on one 32-core machine that was busy with other work, with a directory store, so the times are upper ones and no network was involved:

| Run | Result |
|---|---|
| Three processes with three shards of 350 MB each, as separate hosts, with 8 cores and 125 MB/s from the store each | 5.0 s a shard, fetched and loaded; 15 s from staging to the commit |
| The same, rolled back to four shards of 260 MB | 6.2 s to the commit |
| 2M items, three processes with all 64 shards, first publish | 15 s from staging to the commit |
| The same at 3,000 requests/s: to 16 shards, back, and back again | 22, 12 and 8 s to the commit. All 225,385 answers in the 75 s of load were complete. A second's p99 was 17 to 108 ms outside the rollbacks, and up to 203 ms in them, as they load on every core at normal priority. |
| `tools/upgrade.py` from 5724c97 | All 11,310 answers complete, and a publish in mid-upgrade was held until the end |

By the first row, 8 such shards should take a machine about 40 s. That has not been run on separate machines.

Freeing 1 GiB of huge pages at once had stalled machines' networks for up to 120 ms. Memory then went back 8 MiB at a time,
10 ms apart (1 ms if a load waits), which by proportion is a stall of 1 ms. That was wrong, and [keeping the memory](keeping-memory.md) replaced it.
