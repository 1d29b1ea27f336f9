# B2508: a CSV's `4.81516E+11` was taken for a string of digits

**Found by** a model testing the clients and input files.

**How it showed.** With `creator_id` as a string, `items add` confirmed that cell, and `481516234200.0`. A user who had blocked the creator got the video.

**Cause.** The check of B2047 ran only for numbers.

**Fix.** For a string attribute, a CSV cell with such an exponent is refused. So is a whole number with `.0`, if it is long or the column is named as ids are.

**Test.** New cases in `attribute_file_test.cc`.

**Cost.** A string that truly has that form needs Parquet or the writer.
