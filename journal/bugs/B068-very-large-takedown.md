# B68: a takedown of 20 million ids stopped the gateways for 9 s

**Found by** a model testing the cluster under stress.

**How it showed**. The command exited 0, and the only gateway refused meanwhile. Every node took over 1 GiB, where the manifests give a controller 512
MiB.

**Cause**. A gateway reported a change as read before it had built the set, and earned no permit until it had. The set went through three hash tables.
No limit was stated.

**Fix**. A gateway builds the list that a large change leads to before it reports, in one table. The list may hold 5,000,000 ids. A command refuses
more before it stores anything, and for 20 million took 10 s, reading the file included. An entry says how long its list can be, so only a change that
may pass the limit reads the list.

**Test**. `test_a_list_at_the_limit_is_served_and_a_longer_one_refused` failed before; `TakedownLogTest.TheListHasALimit` and
`WhatWasReadAheadIsAtHandWhateverBecomesOfTheStore`. One run with 4,999,000 ids took 11 s. Through 353 more changes and a checkpoint, a controller
peaked at 246 MiB, a gateway at 182 and a replica at 185.

**Cost**. The limit. A longer list of an earlier release is served, and may still be changed.

**What failed**. At first the length was bounded by the objects' sizes alone. Near the limit every command then read the whole list, and 350 of them
starved a cluster on the same four cores.
