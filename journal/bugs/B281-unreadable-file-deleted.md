# B281: a node deleted a sound file that it could not open

**Found by** a model reading the code.

**How it showed.** With no descriptor to spare, verifying a sound file removed it. The same shortage also read as a full disk, which dropped
the files kept for a rollback.

**Cause.** Any failure to hash a file was taken for damage, and any `RESOURCE_EXHAUSTED` for a full disk.

**Fix.** Only a file that was read and differs is removed. A shortage fails the attempt, which is tried again. A file that is unreadable
otherwise is fetched again and replaced. Only `ENOSPC` and `EDQUOT` clean the disk.

**Test.** `DiskCacheTest.KeepsAFileThatItCannotOpenJustNow`, which failed before.

**Cost.** None.
