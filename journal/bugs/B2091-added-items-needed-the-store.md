# B2091: a shard with added items could not be loaded without the store

**Found by** a model testing the operator's tools. The journal had the second half.

**How it showed.** With an index of 0.5.0, a replica that restarted during an outage of the store stayed unready. And no replica could take over a shard with additions then.

**Cause.** For an older index it gathered the catalog's ids from every shard in the store, at each load. Relays passed on only what they had just read.

**Fix.** It keeps those ids on its disk. If the store does not answer, it copies what a ready copy of the shard has on its disk, and tries again. The log's head still decides which of those files count.

**Tests.** `tests/test_items_without_store.py`.

**Cost.** The peer port has one more method, which 0.6.0 lacks. The copy has the additions to all of the peer's shards, and the replica keeps those up to date on its disk.
