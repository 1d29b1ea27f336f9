# B817: drained names filled the record

**Found by** a model that removed machines as an autoscaler does.

**How it showed.** At 786 kB of names, etcd refused every swap of the record, so no publish, takedown or drain worked.

**Cause.** Only `--undo` removed a name.

**Fix.** Each drain keeps the names of running replicas, and the newest 8 kB of the rest. It is refused if all would come to over 256 kB.

**Test.** `DrainTest` in `src/rollout/operator/drain_test.cc`.

**Cost.** A machine that returns after some 200 later ones were drained and stopped gets shards again.

**What else we considered.** Expiry by age needs a clock and a writer in the controller, and bounds nothing: a large fleet drains many machines in an hour. It would also undo
the drain of a small fleet's one machine that is away for repair.
