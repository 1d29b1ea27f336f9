# B1060: long histories got cores that the lanes and ports needed

**Found by** a model that ran an earlier case again.

**How it showed.** On a gateway of two cores with a GRU tower, one history in twenty had 10,000 views. Of the other requests, 93 to 97% were in time, against all on 0.5.0.

**Cause.** Costly runs get the cores that ordinary work leaves, and only the workers' time counted as ordinary, with a quarter added for everything else. Then lanes began to merge small rounds themselves, and that work left the count.

**Fix.** `Workers` also counts the CPU of all the process's other threads, so work that moves between threads cannot leave the count again.

**Test.** `Workers.CostlyTasksRestWhileThePortsAndLanesNeedTheCores`. It fails with the fix taken out of 4fb23a0, and passed 20 times of 20 with it.

**Not proved.** The omission is certain, but not that it was the whole cause. On a Zen 5 machine the case passed before the fix, with 100% and 99.9%, and 0.5.0 had 99.9%.
With the fix taken out of 4fb23a0 it passed again, with 100% of the others in time, as it did with the fix. So only the unit test tells the two apart.
At fixed rates both lost requests whenever other programs took the gateway's cores. The other suspects, larger batches and `BatchDue`, were not switched off.
A run that is under way still keeps the pace that it began with, so a load that starts after a lull can wait for up to one such run.
