# B2446: the status page's test raced a stand-in

**Found by** a model running the tests on a busy machine.

**How it showed.** Generation 2 served before the page was read, in two runs of two. On quieter cores it passed three of three, as did the program from before that day's fixes.

**Cause.** The test killed a shard's only replica, and then ran all of `publish` within the ten seconds before that shard is placed again.

**Fix.** The replica dies at the moment of staging. The assertions are the same.

**Test.** `test_it_follows_a_cluster_through_a_lost_shard`.

**Cost.** None.
