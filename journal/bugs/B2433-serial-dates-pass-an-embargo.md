# B2433: a spreadsheet's serial dates passed an embargo, fixed in part (open)

**Found by** a model testing the clients and input files.

**How it showed.** One film of 1965 in the column, or the name `valid_to`, let 47484 pass as seconds of 1970.

**Cause.** The fix of B2049 needed all rows to look like days, and a name from a short list.

**Fix.** Half of the rows are enough, counting zeros. We also added names such as `valid_to` and `end_time`. That refused sound files, and was undone.

**What is left.** Under any other name, the file is byte for byte one of counts.

**Test.** A case of `test_text_that_could_be_misread_is_refused`, which failed before. `test_serial_dates_are_refused_under_any_name` is expected to fail.

**Cost.** None.
