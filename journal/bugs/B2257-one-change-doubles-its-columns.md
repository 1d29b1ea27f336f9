# B2257: the first change of an attribute copies its whole column, unpriced

**Found by** a model testing the fixes of memory.

**How it showed.** With 8 lists of 25 members, `items set` of one video took a replica of 300 MiB from 105 to 190, and the next rollout waited for memory. With two generations loaded it took 386.

**Cause.** A shard keeps the column of its file beside the changed one. The replica reports that afterwards, but the leader prices only the changed values. It matters where columns are a large part of a shard.

**Fix.** A change copies no column. The changed values lie in a small column of their own, with its own index, and the export's index passes over those items.
So a change takes memory and time by the number of changed values, which is what the leader prices.

| Option, not built | Why not |
|---|---|
| Price the copy | One urgent change would be refused on a cluster that is sized by the manual. |
| Free the file's column | All columns of a change show at once, so their old and new copies and indexes would still meet at the peak. |

**Tests.** `test_one_change_of_long_columns_leaves_the_next_rollout_its_room` failed before the fix. `Masks.FollowChangeAfterChangeAndCopyNoColumn` compares random filters with their definition.

**Cost.** A condition on a changed attribute takes up to twice the steps for its masks, until an export with a later `--position` serves. That was not timed.
