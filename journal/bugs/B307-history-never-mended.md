# B307: on a distant store the history was never mended, and the lead kept changing

**Found by** a model testing the fixes to the store.

**How it showed**. After a restore of etcd, with 0.4 s for each call, `status` kept one generation of 16.

**Cause**. The mending made some 35 calls on the rollout's thread, under its deadline, and began again at once.

**Fix**. It runs on the clean-up's thread, with no deadline over all.

**Test**. `Recovering.TheRolloutsOwnStepsDoNotWaitForTheHistory` fails with the mending on that thread.

**Cost**. None.
