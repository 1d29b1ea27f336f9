# B2462: `backup begin` and `items repair` took a copy for the store

**Found by** a model reading the code.

**How it showed**. Given a copy, `backup begin` succeeded, though its hold kept the clean-up from nothing.

**Cause**. `backup` did not check its store, and `items repair` only that it was not behind.

**Fix**. Both make the controllers' check, which also tells a copy of hard links. Without etcd, `backup` still passes unchecked.

**Test**. `test_no_backup_is_held_and_no_log_repaired_in_a_copy`, which failed before.

**Cost**. A few reads for each command.
