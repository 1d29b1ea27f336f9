# B584: a costly run rested for half of its time beside an idle core

**Found by** a model checking whether the fix of B80 starves long histories.

**How it showed.** On a gateway of two cores at a quarter of its peak, a history of 10,000 views took 305 ms where it needs 143, while 1.1 cores were idle. A tower that
needs 550 ms for one took 815 to 890 at a lighter load, close to the deadline. 0.4.0 does not slow them.

**Cause.** The cores that ordinary work leaves were divided among that many runs, rounded up. With 1.1 cores each run had 0.55, even if it was the only one.

**Fix.** The number is rounded to the nearest. With a core or more left, a run keeps at least three quarters of its speed. The two cases then took 209 ms against 175 alone, and
530 against 590. These are single runs on a crowded machine.

**Test.** `Workers.ACostlyTaskHardlyRestsWhileAWholeCoreIsLeft`, which fails with the earlier rounding.

**Cost.** Costly work may leave up to half a core more unused.

**What is left.** At half of the peak, B80's trade holds: ordinary work keeps 1.25 times its recent peak, so about 0.6 cores stay idle, and a long history takes three times as long.
Of one a second, 55 to 100% were answered, and of two, 26 to 83%, by how crowded the machine was. 0.4.0 answered all, but only 81 to 89% of the others on time, where it is now 92 to 100%.

**What failed.** The guess that the 0 to 5% in the finder's script for B80 is starvation. One long history in 200 is 10 a second there, which alone needs 1.4 to 3.7 of the two cores.
