# Which copy scans what

> This design is gone: see [circular-scan](circular-scan.md). The last commit with its code is 3368a36.

## The problem

In the first release whole waves went to a shard's copies in turn. So all three read the shard, each for a third of the queries, and paid its fixed cost three
times. Machines differed in speed by a factor of two or more, and the slowest set every request's latency. A replica lost turns only after its latency had risen.

## Options

| Option | Outcome |
|---|---|
| Whole shards, each to one copy | With one to three large shards on a machine, some machines would idle while others had three. Kept for small shards. |
| By queries or gateways | Even, but every copy reads everything. Kept for small shards whose one copy would be over half busy. |
| Fractions of each shard, in proportion to its copies' speeds | Not even: a machine with three shards gets more than one with two. |
| **Fractions by weights, fitted so that every machine's load matches its speed** | In `division_test.cc`, 3 to 75 machines of unlike speed are all within 2% of their share. With one of 75 silent, none of the rest is 2% over the mean. |

We chose iterative proportional fitting over a flow or a greedy assignment because it is continuous. Gateways hear of a new speed at different moments, and a small
difference then moves a few runs, not whole shards. None of the other options was run on separate machines.

The price is traffic: every machine gets every query, at about 1 kB each. So shards are cut only if each replica has 100,000 items or more to scan, or if there
are no more replicas than shards, when all get a frame anyway.

Speed is measured in wall time, so a core that is shared or throttled counts as slow. It is corrected for the depth of the scans, or a replica with less work would
look slower and get less still.

## One reply for many shards

A reply merges its parts' hits, which cannot be told apart afterwards. So a frame is replaced as a whole: either it counts, or all that replaced it. If a shard turns
out to be missing after one of its parts was answered, the round starts again without that shard. That needs every copy to fail within one round. Keeping replies
separable would cost 8 bytes for each query and shard in every reply.

Each network thread has its own connection to every replica. In the first release a thread owned some of the shards, but a hedge now moves parts between any replicas.
