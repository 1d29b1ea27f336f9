# B2254: a rollback and another model's publish waited for each other's memory

**Found by** a model checking a record of requests under faults.

**How it showed.** Replicas had room for two models and one rollout. `default` was rolled back while `wide` loaded, and neither ended.

**Cause.** A node loads staged generations one at a time, but a rollback takes the first turn from one that has begun, and that kept what it had.

**Fix.** If the first in turn lacks memory, a later one that is only partly loaded lets go, once. One that is whole stays, since its cutover may be under way. If that one is held, the rollback waits until it is accepted or aborted.

**Test.** `APartlyLoadedGenerationMakesWayForAnEarlierTurn`.

**Cost.** Those shards are loaded again, from the disk.
