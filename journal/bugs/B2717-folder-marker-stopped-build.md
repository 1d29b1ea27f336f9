# B2717: a folder's marker without a slash stopped a build from S3

**Found by** a model trying faults that users of other systems have reported.

**How it showed.** `Not a directory`, for an empty object `run/items` beside `run/items/part-0.parquet`.

**Cause.** The marker was copied as a file.

**Fix.** An empty object with others beneath it is a folder.

**Test.** `test_a_partition_is_read_from_minio_though_its_folders_have_markers`.

**Cost.** None.
