# B2050: joined Feather parts were read as the first alone

**Found by** a model testing the libraries and services that genpin uses.

**How it showed.** `items set` changed 100 of 200 videos, and succeeded.

**Cause.** The last footer's offsets led into the first file. Only Parquet was checked for a seam.

**Fix.** Both formats share that check.

**Test.** `test_feather_reads_as_parquet_does`.

**Cost.** A Feather file is read once more.
