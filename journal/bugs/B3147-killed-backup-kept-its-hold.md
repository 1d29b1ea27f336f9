# B3147: A killed backup kept its hold after it was repeated

**Found by** a model that tested 0.8.0 from its promises, before its release.

**How it showed.** For 24 hours nothing was deleted, even after `forget`.

**Cause.** The repeat took a hold of its own, and ended only that.

**Fix.** It also ends the hold whose id it finds at the destination.

**Test.** `test_a_backup_that_fails_is_no_store_and_is_taken_up_again`.
