# A node's threads: staying out of the way of requests

## The problem

Fetching, hashing and loading run beside serving, at worst on the same single core, so they run at nice 19. But a
thread that low may lose its core for hundreds of milliseconds, and so does anyone who needs a lock that it holds.
And up to 1,000 nodes share one machine in tests, so each idle thread and wake-up counts a thousand times.

## How a request finds its generation

`experiments/pin_lock` copies a `shared_ptr` on one core while a nice 19 thread replaces it without rest, which
makes a preemption inside the lock common enough to time. Two runs on a busy machine:

| Holder | A copy, alone | p90 beside the writer | p99 |
|---|---|---|---|
| `std::atomic<std::shared_ptr>` | 24, 25 ns | 280, 278 ms | 832, 827 ms |
| `std::mutex` | 25, 27 ns | 10, 11 us | 8,639, 20 us |

The atomic looked like the lock-free choice. In libstdc++ it is a spin lock, and the reader spins away the very
time that the holder needs. The mutex costs the same and sleeps, so it won.

The same reasoning, without a measurement, removed two more things from the low-priority thread: waking the
heartbeat while holding the status lock, and `malloc_trim` after each load, which locks every heap in turn. The
trim now happens only when a generation would otherwise not fit.

A retired generation is freed by the thread that loaded it, which keeps one reference and waits until it is the last.

## Permit rounds on two threads

One loop that asks etcd and then the store is simpler, but a store that hangs for longer than a permit would then
stop a gateway whose etcd is well. So each source has a thread, and each reading is a round of its own, timed from
its own start. The rule that etcd alone cannot end a gap in the permit is unchanged.

A watch runs beside the heartbeat and may lag it, and acting on an older record would unload a staged generation
that the node has just reported ready. So it first only said "read again". [etcd-client.md](etcd-client.md) has the later rule.

The store's thread first asked `due time <= now`, where the due time could itself be "now". The compiler read the
right-hand clock first, the store was never due, and no gateway ever got a permit. The unit test had allowed a
second of slack there. The function now returns a duration, from one reading of the clock.

## Idle cost

`bench/artifacts.py idle`, 12 replicas, one minute, on a busy machine:

| gRPC's own library used for | CPU of an idle replica | Threads |
|---|---|---|
| etcd and the Peer service (328e6af) | 0.64% of a core | 27 |
| The Peer service alone (6d1735c) | 0.085% | 29 |
| Nothing (cb0c244) | 0.032% | 11 |

With the library, 1,024 nodes used up the machine's 32,768 process ids, and other programs on the
machine could not start threads. The Peer service now runs on `src/rpc`, on one thread at nice 19. A copy is a
series of calls for 4 MiB, which makes "too slow" one deadline on each call.
