# B826: a finished Spark export was refused

**Found by** a model trying the product in the field.

**How it showed**. `index build` called a partition unfinished that Spark had written by dynamic overwrite.

**Cause**. That mode leaves no `_SUCCESS`, and every part with Spark's name needed a recent one.

**Fix**. Sealed parts need no mark. Nor do unsealed parts of a partitioned table, which have a dot before `c000`. Files still in the table's staging folder refuse them.

**Test**. `test_a_partition_that_spark_has_overwritten_needs_no_mark`, which failed before.

**Cost**. Without a seal, what a failed job left in a partition can pass.
