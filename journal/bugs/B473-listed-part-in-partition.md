# B473: a lost part that _SUCCESS lists passes if another partition has its name (open)

**Found by** a model testing the fixes to publishing and towers.

**How it showed**. Spark gives a task's parts one name in every partition folder. One folder of four was lost, and the index was built of 600 of the
800 rows, though `_SUCCESS` listed them all.

**Cause**. Listed parts are looked up by their file names alone.

**Test**. `test_a_listed_part_is_missed_though_another_partition_has_its_name`, an expected failure.
