# B37: a scheduled publish cancelled an emergency rollback

**Found by** a model reading the project's records.

**How it showed**. The rollback was still loading, and failed as superseded. The bad model served on until the new one was ready.

**Cause**. Any higher id superseded what was staged.

**Fix**. A publish is refused while a rollback is staged, in the write that would stage it. `genpin abort` gives the rollback up. A rollback that
finds a publish staged first claims another id.

**Test**. The first three `Decisions` tests fail without it.

**Cost**. A pipeline's publish fails during a rollback, and must be run again. The commands of earlier releases still supersede one.
