# B2383: the room for writes left out what a running replica needs itself

**Found by** `test_full_replicas.py`, with one of its first twelve seeds.

**How it showed.** Replicas of 160 MiB took additions of 384 dimensions up to the first refusal. The export with those items then lacked about a megabyte, and waited for good.

**Cause.** The leader took a replica to need what it had at its start. By then it had 10 MiB more, which by reading is for its rotations, threads and connections.
By reading too, a change of attributes kept no room for loading a shard, since that went by the write's own dimension.

**Fix.** `BytesBesideItems` prices all of those, by the widest kept generation, for both kinds of write.

**Test.** Seed 3 of that test.

**Cost.** Where the 85% do not bind, as under 400 MiB at 128 dimensions, there are 11 MiB less room.
