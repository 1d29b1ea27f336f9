# B344: two tests had become less strict

**Found by** a model reviewing the changed tests.

**How it showed.** `Simulation.KeepsEveryPromiseAndHeals` asked 12,000 runs for the events that it had asked of 10,000. `IgnoresTheOldMembersOfARestoredEtcd` had been removed.

**Cause.** Commands make more calls to the store than in 0.4.0, and a simulated publish gave up at its first lost one. That left 1.93 commits a run, under the floor of 2.
The second test went with the code that it tested ([B54](B054-restored-etcd-brings-back-old-addresses.md)), so a restored listing made a gateway forget which shards a replica had ready, until it had asked.

**Fix.** The floors are for each run again. To reach them in the storm, a simulated publish tries twice more, and the storm lasts 55 s in place of 45.
A gateway again keeps what it knows of an address when etcd's floor falls.

**Test.** Those two, and since [B592](B592-more-tests-less-strict.md) the earlier storm too. The second is as it was in 0.4.0, and fails without the fix.

**Cost.** The simulation takes about a quarter longer.

**What failed.** A storm of 50 s alone gave 1.96 commits a run, and the retries alone 2.00. With both, at 55 s, it is 2.05.
