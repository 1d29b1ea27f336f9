# B473: a lost part that _SUCCESS lists passes if another partition has its name

**Found by** a model testing the fixes to publishing and towers.

**How it showed**. Spark gives a task's parts one name in every partition folder. One folder of four was lost, and the index was built of 600 of the
800 rows, though `_SUCCESS` listed them all.

**Cause**. Listed parts are looked up by their file names alone.

**Fix**. A listed part must lie below the list, under the end of its listed path, as written or percent-decoded. A list is an earlier job's if none of
its names is left below it. Names in other folders no longer count, which had made an overwritten partition's `_committed_N` seem current. A part that
another `_committed_N` lists as removed is not missed.

**Test**. `test_a_listed_part_is_missed_though_another_partition_has_its_name`, `test_the_list_of_an_overwritten_partition_is_not_held_against_it` and
`test_a_job_may_overwrite_another_with_fewer_parts`, which failed before.

**Cost**. A copy in which partition folders were renamed needs `_ALL_PARTS`.

**What failed**. Counting each name, or asking for a listed path before a list counts, would miss a lost partition: `_SUCCESS` lists only 100 parts.

**In 0.6.0.** [Seals](../seals.md) replaced this rule and its test.
