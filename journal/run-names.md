# What a run's name stands for

## The problem

`publish` matched a tower to an index by the run's name, and then by a statistical test. A pipeline that reused a name could pair the serving
tower with the next checkpoint's vectors. With those turned by 0.1 radians, the pair passed the test and went live.

So a name must keep one meaning. But one run is rightly published again with more or fewer items, or from another build of its index, and by then
the earlier files may have left the store.

## Comparing vectors

| Option | Outcome |
|---|---|
| The index files' digests | Not built. A rebuild or one more item changes them. |
| A hash for every item | Not built. Exact, but 12 bytes an item for ever: 480 MB a run at 40M items. |
| A sample of ids, chosen by hash | Catches another checkpoint, which moves every vector. With 4,096 of 2M items, it misses one edited vector 499 times in 500. |
| One digest of all items | Catches one edited vector, but says nothing once an id is added. |
| **4,096 buckets, each with one sampled item and two sums** | Both. A bucket whose ids are unchanged is compared whole, and any other by its sample. |

The sketch has 82 kB, and 2M vectors of 128 dimensions in memory took 0.36 s on one core of a busy machine. Each distinct catalog of a run gets a record, and a new one is
compared with all of them. With the first alone, an item that the second added could change unseen. What can still pass is a change to a few vectors
together with a change of ids in nearly every bucket.

Towers are compared by their files' digests. A tower that is saved again in other bytes needs a new name, which costs little. Comparing outputs
on some histories would accept that, and also a tower that differs only for other histories.

A name is bound just before its manifest is stored, by a create-only write, so of two racing publishers one is refused. An abort does not free it.

## Runs from before the records

Their claims and manifests give the tower's digests, and every publish copies those into records before the clean-up can take them. The vectors are only in
the index files. They are downloaded and sketched only if the name returns with other index files, and cannot be compared once those are gone.

## The same files again

A manifest holds measured times, so each publish of the same files had a new digest, and four of them pushed every other model out of the store.
Reusing the earlier manifest would have mended that, but publishing again is also how an operator recalibrates. So the clean-up counts distinct sets of files.
That was half of it: 16 repeats also pushed out the claims and markers through which a rollback finds its files, so those of a kept model now stay with it.

## A timeout

A pipeline takes a failed `publish` to mean that the generation never serves. So `--timeout` marks it dead in the store, which works without etcd.
If the controller has cleared it first, failing would be the lie, and the command waits up to 15 s more for the acknowledgement.
