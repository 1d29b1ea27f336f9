# B2437: a partition of a Hudi table was read as plain Parquet

**Found by** a model testing the clients and input files.

**How it showed.** A folder named `DE` built, though its table's log had changes. One named `region=DE` was refused.

**Cause.** The fix of B2053 looks above a folder only if its name says that it is a partition.

**Fix.** Hudi's mark in each partition is refused as its log is.

**Test.** A case of `test_the_table_above_a_partition_is_heeded`, which failed before.

**Cost.** None.
