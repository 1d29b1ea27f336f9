# B283: identity.json was not written again after a wipe

**Found by** a model reading the code.

**How it showed.** A node whose data directory was emptied while it ran fetched its files again, but at its next start did not know its
cluster or its shards.

**Cause.** The file was written only when its content changed.

**Fix.** It is also written when it is missing. A directory that was removed is made and locked again.

**Test.** `DataDirectoryTest.IsMadeAgainAfterAWipe`, which failed before.

**Cost.** None.
