# B2716: on MinIO, no input could be a partition

**Found by** a model trying faults that users of other systems have reported.

**How it showed.** `index build` failed with 400 for `items/dt=2027-01-08`.

**Cause.** To find hidden names above a partition we listed the prefix `items/.`, and MinIO refuses a path component that is a dot.

**Fix.** We list the hidden names that count, such as `.hoodie/` and `.spark-staging`.

**Test.** `test_a_partition_is_read_from_minio_though_its_folders_have_markers`, against a server with that one rule.

**Cost.** A few more listings.
