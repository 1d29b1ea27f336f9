# B461: long takedown changes that run at once take nodes past their memory limit

**Found by** a model testing the fixes to takedowns.

**How it showed**. Under limits of 128 MiB, four `takedown add` of 1.2 million ids each ran at once, and all exited 0. The gateway reached 178 MiB and the
replica 132. One after the other, the fourth is refused, and both stay under 90.

**Cause**. The check counted the list in force, once. The change is built on the newest version in the store, with the others that still wait, and gateways hold a
list for each long one of those. Changes of up to 10,000 ids were never checked, so enough of them had the same effect.

**Fix**. The check is made at each attempt, on the version that the change is to follow, and counts the lists of the long changes that wait.
A short change may be urgent, but a node that it takes past its limit would fail at each start. A list's memory grows only when its table doubles. So a short change
is refused if it is the one that doubles a table of over 200,000 ids, and a node lacks the room. One that costs nothing passes, also on a node that is already full.

With the same four changes, two were refused, and the gateway stayed at 71 MiB beside its mapped files. Run again, the third passed, and it reached 89.

**Test**. `test_long_changes_at_once_do_not_make_a_list_that_is_too_long_for_a_node`, and in `TakedownTest`, `AShortChangeIsRefusedOnlyIfItDoublesTablesThatThenDoNotFit`,
`TheRoomForAChangeIsCountedWithOneThatComesFirst` and `AlsoWithTheListsThatNodesHoldForChangesThatWait`. All failed before.

**Cost**. A long change may be refused beside others and pass after them. A short one reads the nodes' statuses if the list is long, and the list only if a bound on its
length leaves a doubt. A withdrawal is never checked: it brings back no more than what a failed removal took off.

**What failed**. The first plan counted the parent alone. By the sums, that lets three of the four through, for which a gateway holds three lists and the changes as well.
