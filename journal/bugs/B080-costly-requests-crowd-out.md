# B80: a few costly requests could take a gateway from the rest

**Found by** a model reading the project's records.

**How it showed.** One long history in 200 with a GRU tower left 45% of the others on time, and one in 20 left 30%.
Requests that crash the tower, and one client's batches or connections, did the same.

**Cause.** A run of the tower is never interrupted, and costly runs could hold every worker. A request was priced by its
size alone. Overload refused whoever came next.

**Fix.** Costly runs get the cores that ordinary work leaves, sleep in slices to keep to that, and never have the spare
worker (`Workers`). A connection pays for crashes and long runs with its next requests (`Debts`). Under overload, addresses
and their connections get equal shares (`Shares`). A flood of connections closes those of its own address.

**Test.** `Workers.*`, `Debt.*`, `Shares.*`, `Intakes.*`, `Budgets.AMachinesFloodOfConnectionsClosesItsOwn`,
`TowerFiles.ARunRestsAsAskedAndItsCpuIsItsRequests` and `test_a_client_that_crashes_the_tower_waits_behind_the_others`.
Each was seen to fail with its part of the fix undone, but for `Debt.DoesNotComeOfAHeavyTailOrASlowTower`, which guards against too much debt.

**Result.** On a gateway of two cores, one long history in 200 leaves all of the others on time. One in 20 left 96.5 to
98.8%, while the cores were given back with a half-life of 1 s. It is 4 s now, which has not been run on quiet cores. Beside
2,000 crashes a second, 92% of another client's requests in the first 4 s are answered, and all if the crashes come over HTTP,
against 5 and 6% before. Beside a flood of 150,000 a second, 99 to 100% are, against 20%. What is lost seems to be lost at the
start: a run that is under way keeps its pace, and a sender has no debt before its first crashes.

**Cost.** One more thread and tower process. Beside ordinary work that needs the cores, a costly run takes up to three
times as long, and fewer are answered. A gateway with only costly work still uses all cores. Clients that share an address
can be told apart only by their connections.

**What failed.** Debts for each connection alone, which 500 connections escaped. A spare thread alone left 79 to 89% on time. A runner at nice 10 left 92%, since the kernel keeps other
threads off a core that is never idle. `SCHED_IDLE` worked, but cannot be taken back and starves on a full machine.
Sleeping made the CPU timer, which counts whole ticks, stop runs at 57% of their time, so it is set anew at each rest.
