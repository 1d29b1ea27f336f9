# B2058: packing changed attributes took one controller after another past its memory limit

**Found by** two models, one testing the item log and one the cluster under strain.

**How it showed.** After a few `items set` of millions of values, the leader took 670 MiB, where the Kubernetes manifest allows 512. Each next leader began the same pack.

**Cause.** A pack of changes could have 256 MiB, and the packer held it about three times. Readers fetched eight objects at once, of any size.

**Fix.** Such a pack is made of at most 32 MiB, and readers fetch no more than that at once. The trimmer and the repair verify a pack as a stream, so the large ones of 0.6.0 cost a controller nothing.
In the two cases the controllers' peaks were then 237 and 318 MiB, in one run each.

Packs by ranges of ids would keep the old compaction, but 0.6.0 could not follow such a chain.

**Test.** `APackOfChangesStaysSmallHoweverLargeTheLogIs`.

**Cost.** A replaced value is dropped only if its successor is in the same pack. So values that are set again after more than about a million others stay in the store, and replicas read them at each load.
