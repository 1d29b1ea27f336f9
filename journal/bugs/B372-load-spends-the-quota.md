# B372: a load spent a node's CPU quota, and the kernel stopped its serving threads

**Found by** a model reading our dependencies.

**How it showed.** A replica with a quota of one core and 150 requests/s was throttled in none of 60 periods. While it loaded a generation, it was in 30 of 116.

**Cause.** A low priority only yields a core. On idle cores the load ran at full speed, and a quota counts all threads alike.

**Fix.** Once a quota has stopped a node that answers requests, a background load rests after each piece for three times as long, until 30 s have passed without.

**Test.** `CpuQuotaTest.ALoadRestsForAWhileOnceTheQuotaHasStoppedTheProcess` and `Background.RestsAfterEachPieceAsItIsTold` test the two new parts, and each fails with its part undone. Neither covers the keeper's call that joins them. In the case above, 9 of 151 periods were
then throttled, and the p99 was 10 ms against 38. These are single runs on a crowded machine.

**Cost.** That load took 15 s in place of 12. It may take up to four times as long on a node that is always throttled. Hashing and a tower's own load are not slowed.
