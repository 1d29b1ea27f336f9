# B2706: an Iceberg table's deleted rows returned

**Found by** a model trying faults that users of other systems have reported.

**How it showed.** With the table's `data/` as `--attributes`, 1,000 videos whose licence had been deleted passed the filter.

**Cause.** We looked for a log only in the directory and above partition folders, and knew three formats. Iceberg's lies beside `data/`.

**Fix.** `table_logs.cc` looks above every file and directory, up to the root or the bucket, and knows seven formats. Within the directory, any other folder that starts with `_` and has files is refused too.
We weighed refusing Parquet with field ids, which most such formats write. But plain exports can keep them too, and nothing could then settle the refusal. So files that were copied away from their log still pass.

**Test.** `test_no_piece_of_a_table_with_a_log_is_read_as_plain_parquet`, `test_a_log_of_an_unknown_format_is_not_passed_over` and `test_an_iceberg_tables_log_is_seen_from_its_data`. Their logs are stand-ins with the formats' names.

**Cost.** Four listings for each folder above a table on S3.
