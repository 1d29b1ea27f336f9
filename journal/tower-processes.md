# Towers in child processes, and a run for each request

The last commit that recovers from a crash by a jump, and that batches by default, is 9a81d4b.

## The problem

A user's vector must depend on that user's request alone. Four things broke that, each shown by a small tower:

| What happened | Why |
|---|---|
| 256 of 256 answers were wrong, and each was right alone. | The graph divided `[batch, 16]` by `[batch]`, which is legal in a batch of 16. `publish` had tried other sizes. |
| New users got the mean of their neighbours. | No sample history was empty. |
| One request ended all three gateways. | A stray write hit the allocator's lists, the allocator aborted, and the client went on to the next gateway. |
| Five crashes kept 321 MB for good. | The jump out of the crash skipped the destructors that hold the weights. |

We had chosen the jump over a process because a process doubled the cost of a lone request, and because "runs share nothing that they change". The second was false:
they share the heap, its locks, and reference counts. The first compared the wrong things, since 20 µs more is little beside a scan of 600.

## Options

| For mixing | |
|---|---|
| More samples, in more batch sizes | Rejected. The faults hide behind a value or a size, and no sample closes that. |
| Prove from the graph that rows stay apart | Not built. It needs a rule for each operator's axes, and exporters' `Reshape` and `Shape` chains would defeat it for the large towers that gain most. It was built later, and they did not: [B260](bugs/B260-batches-may-mix-users.md). |
| **One request a run**, and `publish --batch-users` for those who vouch for their graph | Built. The check that batches agree with lone runs stays, because a graph that fails it was probably exported for training. |

| For crashes | |
|---|---|
| Refuse, then restart the gateway | Rejected. Any client could keep all gateways restarting. |
| A process for each worker, each with its own weights | Rejected for its memory |
| Fork the gateway itself | Rejected. It has threads, and their locks. |
| **A host that loads the graph and never runs it, and forks of it that do** | Built. They share the weights, and a replacement starts from memory that no request has touched. |

A process alone does not stop a stray read or write that hits mapped memory. So a runner's tensors lie in an arena with 16 GiB of unusable addresses on each side, and it is wiped after each run.
A run that leaves a tensor behind retires its runner. A CPU timer ends a runaway inside an operator, which the old check between operators could not.

## What each costs

`experiments/tower_cost`, the reference tower, two threads on a busy Zen 5 machine. CPU µs a request in both processes, as the range of nine passes:

| | Lone requests | Groups of 8 |
|---|---|---|
| In the gateway, batched (9a81d4b) | 26 to 32 | 12 to 15 |
| In a child, batched | 52 to 84 | 20 to 22 |
| In a child, a run for each | The same | 30 to 38 |

So the process costs 8 µs and the lone runs 13 more. At 200,000 requests/s that is four cores, or 3% of the main job at 2M items.

## Left open

A crash costs a fork and its page faults. With a tower of 1,000 operators, 1,000 fatal requests a second added 4 MB in all, but overloaded a gateway of eight cores, which then refused three quarters of the other traffic.

A thread cannot take back its priority, and nor can the processes that it starts. Loading runs in the background, so the host is started by a thread that was made before that, and lowers only its own loading thread.
