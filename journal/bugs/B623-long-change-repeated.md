# B623: adding one long takedown file again and again killed the controllers

**Found by** a model testing the core.

**How it showed**. After five `takedown add` of the same 4,500,000 ids, the leader passed 512 MiB, and again at each start. A replica's start took 506 MiB.

**Cause**. A node that starts holds all steps since the last checkpoint at once, as does a controller once a minute. Checkpoints went by the count of versions alone,
and the first 64 versions were always read one by one. The table was then sized for all the ids of all steps, repeated or not.

**Fix**. Controllers also write a checkpoint once the steps name half as many ids again as the list has, and a million more. A node that has no list starts from the
newest checkpoint, or from the first version if that is damaged. A table is sized for the most new ids of any one step, and grows from there. After eight such additions the controller had peaked at 281 MiB, and a replica started in 116.

**Test**. `TakedownKeeperTest.ANewNodeDoesNotReadEveryRepetitionOfALongChange` failed before. The table's size has no test of its own.

**Cost**. Two more listings of the store every 5 s for each controller, and a checkpoint for each repetition. A node that was paused through several long changes still reads them at once.

**What failed**. A change cannot leave out the ids that are already listed: they may be those of another change, which is then withdrawn.
