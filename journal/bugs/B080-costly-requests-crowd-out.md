# B80: a few costly requests can take a gateway from the rest (open)

**Found by** a model reading the project's records.

**How it showed.** One long history in 200 with a GRU tower left a third of the others on time. Requests that crash the
tower, and one client's batches or connections, do the same.

**Cause.** A run of the tower is never interrupted, and costly runs may hold every worker.

**Fix.** None yet. Keeping one worker from costly work would halve a two-core gateway that gets only such work, and
needs measuring on quiet cores.

**Test.** `Workers.CostlyTasksLeaveAThreadForOrdinaryOnes`, which is expected to fail.

**Cost.** None yet.
