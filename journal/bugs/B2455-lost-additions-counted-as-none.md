# B2455: additions that the store had lost counted as none

**Found by** a model testing the clients.

**How it showed.** A damaged segment held 6,000 of the 10,000 videos that served. An export of 4,000 went live unheld.

**Cause.** The fix of B2425 counts the segments that are left, and nothing in the store says how large the others were.

**Fix.** Replicas report how many added items they hold. If the log is not whole, `publish` adds those that the store lacks to what serves, and says so.

**What failed.** A model testing the first fix showed that repeated uploads of the catalog's own videos cancelled out the lost ones.

**Test.** `test_the_uploads_still_count_if_the_store_has_lost_one[1999]`, which failed before.

**Cost.** One field in a replica's status. `publish` reads the serving additions once more.
