# B2255: shards that a replica had handed back filled its disk for good

**Found by** a model testing the operator's tools.

**How it showed.** A replica stood in for three others until its disk was full. After they returned, the next publish waited for ever with "No space left on device".

**Cause.** The disk was cleaned by whole generations, and those files belonged to the serving one.

**Fix.** A replica whose disk is full also deletes the shards that it is no longer to hold.

**Test.** `AFullDiskLetsGoOfTheShardsThatHaveMoved`.

**Cost.** Such a shard is fetched again if it comes back.
