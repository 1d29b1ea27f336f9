# Making a crash in the tower cost one request

## The problem

[Guards](tower-guards.md) cover the operators that a sweep found, and the sweep has missed some twice. It took a minute to find a third:
Microsoft's `BiasGelu` raises SIGFPE on an empty tensor. Clients retry on a lost connection, so such a request reaches every gateway.

## Options

`experiments/tower_cost/containment.cc` runs the reference tower both ways. Its child process is the cheapest that could work: one for
each thread, over a socket pair. Microseconds of CPU for a request, as the range of three passes on a busy machine:

| Requests in a batch | In the gateway | Of which recovery | In a child on the same core | In a child, on five cores |
|---|---|---|---|---|
| 1 | 15 to 26 | 0.008 | 30 to 45 | 94 to 100 |
| 8 | 8 to 12 | 0.001 | 10 to 14 | 21 to 23 |
| 32 | 8 to 9 | 0.001 | 9 to 11 | 9 to 11 |

A process is the only complete cover, and full batches could afford it. But batches are smaller at most rates, where it doubles the
tower's cost or worse, and each one would wait twice more for a core. It would also need shared weights, and a restart after each crash.

**Recovery from the signal was chosen.** A run begins with `sigsetjmp`. A fault of the processor or `std::terminate` on that thread jumps back, the batch is
run again one request at a time, and the culprit gets `INVALID_ARGUMENT`, which no client retries. The session can go on, because runs share
nothing that they change.

## What it costs, and leaves open

- No destructor runs. The run's tensors come from our allocator, which frees them. The runtime's own bookkeeping leaks: 2.6 kB for each crash of a
  small tower. A million fatal requests would still exhaust a gateway, so it logs the first.
- A stray write may do harm before anything faults. An abort, which is how the allocator reports that, still ends the process. So does a
  crash that leaves the allocator locked, after 10 s.

For both reasons the guards stay: they leak nothing, stop stray reads and writes and endless loops, and tell the client the cause.

The handler first left the signal mask to `SA_NODEFER`. ThreadSanitizer overrides that, and the second crash on a thread was fatal.

Throwing from the handler would have run the destructors. It was not built: a frame that faults outside a call has no entry in its
exception table, which terminates the process.
