# B461: long takedown changes that run at once take nodes past their memory limit (open)

**Found by** a model testing the fixes to takedowns.

**How it showed**. Under limits of 128 MiB, four `takedown add` of 1.2 million ids each ran at once, and all exited 0. The gateway reached 178 MiB and the
replica 132. One after the other, the fourth is refused, and both stay under 90.

**Cause**. `CheckRoom` counts the list in force, once. The change is built on the newest version in the store, with the others that still wait.

**Fix**. None yet. The check could be made on the entry's parent at each attempt, as that of the 5,000,000 ids is.

**Test**. `test_long_changes_at_once_do_not_make_a_list_that_is_too_long_for_a_node`, an expected failure.
