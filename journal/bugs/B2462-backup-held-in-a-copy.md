# B2462: `backup begin` and `items repair` took a copy for the store

**Found by** a model reading the code.

**How it showed**. Given a copy, `backup begin` succeeded, though its hold kept the clean-up from nothing.

**Cause**. `backup` did not check its store, and `items repair` only that it was not behind.

**Fix**. Both make the controllers' check, which also tells a copy of hard links. Without etcd, `backup` at first passed unchecked. Now it compares the store with the stamp in its roster. A roster of 0.6.0 has none, which is B215.

**Test**. `test_no_backup_is_held_and_no_log_repaired_in_a_copy` and `test_no_backup_is_held_in_a_copy_while_etcd_is_down`, which failed before.

**Cost**. A few reads for each command. A store that has been moved takes no `backup begin` until its cluster has started on it.

**What is left**. A model testing the fix showed that without etcd a copy still passes if it has no roster, and the manual's copy of a bucket has none: `tests/known_bugs/test_open_store_copies.py`. A real store lacks one too until a replica has joined. No fix has been tried.

**Fixed in 0.8.0** by [the store's identity](../store-identity.md): the store lists its addresses, with or without a roster. `test_no_backup_is_held_in_a_copy_while_etcd_is_down` now removes the rosters.
