# B2072: `recover` raised the takedown list to a lost cluster's version

**Found by** a model testing takedowns and regions.

**How it showed**. A backup had versions 1 and 3, and the restored cluster made a version 2. After a later `recover`, every request was refused.

**Cause**. `NewestWhole` counted the numbers in a listing.

**Fix**. It reads the versions, and follows their digests. `recover` puts the digest in the record too.

**Test**. `TakedownTest.ARecoveryPassesOverALostClustersVersion`.

**Cost**. `recover` reads the list, and every stored version if the newest is not whole.
