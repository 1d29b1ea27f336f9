# B3143: A repeated backup trusted the files of the failed one

**Found by** a model that tested 0.8.0 from its promises, before its release.

**How it showed.** A file that was cut short at the destination stayed so, and the backup was called whole.

**Cause.** Files were taken by their names.

**Fix.** Each is hashed, and copied again if it differs.

**Test.** `test_a_backup_that_fails_is_no_store_and_is_taken_up_again`.
