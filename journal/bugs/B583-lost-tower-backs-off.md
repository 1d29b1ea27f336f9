# B583: a gateway waited up to 30 s to load its serving tower again

**Found by** a model reading the project's records.

**How it showed.** In a test of the keeper, a serving tower was lost, and its next loads were killed too. The wait between them doubled up to 30 s, and the gateway refused throughout, however
soon the cause had gone.

**Cause.** Only `UNAVAILABLE` had the short back-off. A killed load is `RESOURCE_EXHAUSTED`.

**Fix.** A lost tower of the serving generation, whose files are on the disk, is tried again within 4 s. A staged one keeps the long back-off, since its load may be what
the kernel kills for.

**Test.** `KeeperTest.ALostTowerThatServedIsTriedEveryFewSecondsHoweverOftenItsLoadIsKilled`, which failed before.

**Cost.** Such a gateway hashes and loads more often, while it serves nothing.

**What failed.** The guess that the back-off is never reset. Each load that succeeds resets it, and the first try after a loss does not wait.
