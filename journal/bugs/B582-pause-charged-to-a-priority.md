# B582: a replica charged a pause to the priority that it was scanning for

**Found by** a model reading the code.

**How it showed.** After one slice of 8 s, `ScanTurns` gave costly frames none of the next 1,000 slices if that slice was theirs. If it was an ordinary one, they were
owed 8 s ahead of ordinary frames. This was shown on `ScanTurns` alone. On a replica it needs both kinds to keep waiting after the pause.

**Cause.** A slice is charged by wall time, with no bound, as in B480.

**Fix.** A slice counts for at most 50 ms. Shorter interruptions hit each priority in proportion to its time, so they even out.

**Test.** `ScanTurns.AThreadThatStoodStillInASliceCostsNoPriorityItsShare`, which failed before.

**Cost.** None.
