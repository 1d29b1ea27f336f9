# B2593: after `recover` had mended a bucket's settings, `status` called the store a copy

**Found by** a model testing the operator's tools.

**How it showed**. On S3, `recover` mended a wrong digit in `cluster.json`. For the 90 s that were watched, `status` said that the compaction of changes fails on a copy, and asked for `recover --adopt-store`. Additions, takedowns, backups and rollbacks worked.

**Cause**, by reading. The rewrite changes a bucket's stamp, so the controllers refuse it for a moment. A duty that runs just then keeps its problem until its next turn, ten minutes later.

**Test**. `tests/known_bugs/test_open_store_copies.py`. It showed the bug in one run of two, since the compaction has to fall in that moment. No fix has been tried.

**Gone in 0.8.0** with the stamp; see [the store's identity](../store-identity.md). `test_a_bucket_is_itself_by_any_address_and_when_its_settings_are_stored_again` covers it.
