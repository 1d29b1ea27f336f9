# B2719: an overlay's copy-up, or a rewritten `cluster.json`, made the store a copy

**Found by** a model comparing the store's assumptions with what file systems do.

**How it showed.** Additions waited for 21 to 29 s, and `status` advised `recover --adopt-store`. On S3 a running backup lost its hold.

**Cause.** A store was known by the times of its files, and overlayfs gives a folder a new time of birth at its first write.

**Fix.** No time is read any more; see [the store's identity](../store-identity.md). A backup's hold names no store, and `recover` gives up those that a copy has taken along.

**Test.** `test_a_bucket_is_itself_by_any_address_and_when_its_settings_are_stored_again` and `test_a_change_of_owner_does_not_make_the_store_a_copy`.
