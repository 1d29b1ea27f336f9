# B2067: a rollout never ended if no leader outlasted one of its waits

**Found by** a model reading the history of the tests.

**How it showed.** At first it did not: `FleetChurn.EveryWaitEnds` passed 200 seeds, but its leaders last at least 30 s. With terms of 8, 15 or 25 s, the simulated rollout never ends if a replica does not load, a gateway does not end its trial, or traffic has ceased.

**Cause.** Each new leader began those three waits, of 30 and 60 s, again.

**Fix.** A leader notes in etcd for how long it has waited, every 3 s, and the next goes on from there. Each measures only on its own clock, and time without a leader does not count.

**What lost.** Halving a wait with each new leader needs no writes, but three quick elections would then skip it.

**Test.** `Churn.LeadersThatEachLastLessThanAWaitEndItTogether`.

**Cost.** Up to 20 small writes to etcd in each such wait. One leader must still see the waits for leases and permits whole, which take up to 12 s, and a canary's bake.

Each new unit test failed with the fix taken out.
