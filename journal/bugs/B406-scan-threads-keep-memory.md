# B406: after an overload, a replica with many cores had no room for a rollout

**Found by** a model testing the core.

**How it showed.** With `--cores 64` and a limit of 130 MiB, an idle replica stayed at 91 MiB in place of 48, and the next generation was held for good.

**Cause.** Each scanning thread kept its working memory, about 1 MiB once a heavy load has touched it. Nothing counted or freed it.

**Fix.** Threads take it from a pool, and give it back when they go idle. The pool has no more than half of the memory for waiting scans allows, but at least four. It is
emptied when a load does not fit or the limit is lowered.

**Test.** `ScanQueueTest.WorkingMemoryIsLimitedAndCanBeFreed`, which fails without the limit. The finder's script passes.

**Cost.** A replica scans on all of its cores only with 10 MiB of its limit for each, and 2.5 MiB to spare.
