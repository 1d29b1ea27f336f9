# B2065: Parquet took time by the square of its row groups

**Found by** a model testing the libraries and services that genpin uses.

**How it showed.** 200,000 rows took 0.3 s of CPU in 10 groups, and 85 s in 4,000.

**Cause.** Each group parsed the footer again, which describes all groups.

**Fix.** A part keeps its footer.

**Test.** `test_a_footer_is_not_read_again_for_each_row_group`.
