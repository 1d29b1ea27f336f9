# B2257: the first change of an attribute copies its whole column, unpriced (open)

**Found by** a model testing the fixes of memory.

**How it showed.** With 8 lists of 25 members, `items set` of one video took a replica of 300 MiB from 105 to 190, and the next rollout waited for memory. With two generations loaded it took 386.

**Cause.** A shard keeps the column of its file beside the changed one. The replica reports that afterwards, but the leader prices only the changed values. It matters where columns are a large part of a shard.

**Fix.** None yet. A shard could free the file's column, or replicas could report each unchanged column's size for the leader to price.

**Test.** `test_one_accepted_change_leaves_the_next_rollout_its_room` is expected to fail.
