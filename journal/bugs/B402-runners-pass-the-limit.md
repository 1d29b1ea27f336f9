# B402: with many cores, towers' processes took a gateway past its limit

**Found by** a model testing the core.

**How it showed.** With `--cores 64` and a limit of 128 MiB, long histories took a gateway from 50 to 150 MiB, and it stayed at 147.

**Cause.** Each worker had a runner, and a runner's share was never under 4 MiB, however little there was to share.

**Fix.** There are no more runners than their quarter of the runs' memory holds, but each tower may have four. A worker waits for one. After a cutover the new tower
ends the old one's idle runners.

**Test.** `TowerFiles.ThreadsShareTheRunnersThatThereIsMemoryFor`, which fails without the fix. The finder's script peaks at 86 MiB.

**Cost.** A gateway needs about 48 MiB to spare for each core that is to run the tower at once, and 12 MiB for each beyond the first 21. The four that a tower always
gets can pass the runs' third on a gateway that has almost nothing to spare.
