# B2433: a spreadsheet's serial dates passed an embargo

**Found by** a model testing the clients and input files.

**How it showed.** One film of 1965 in the column, or the name `valid_to`, let 47484 pass as seconds of 1970.

**Cause.** The fix of B2049 needed all rows to look like days, and a name from a short list.

**First fix.** Half of the rows were enough, counting zeros. We also added names such as `valid_to` and `end_time`. That refused sound files, and was undone. Under any other name, the file was byte for byte one of counts.

**Fix.** Names no longer count. Digits in CSV need a declared type, and a `time` must be ISO. See [declared-inputs.md](../declared-inputs.md#attributes). An attribute that is declared as a number takes any number, so declare dates as `time`.

**Test.** The case `premiere` of `test_text_that_could_be_misread_is_refused`, and `ATimeInCsvIsIsoUnlessItIsDeclaredAsSeconds`.

**Cost.** `index build` needs `--schema` or `--store` for numbers in CSV. Unix seconds for a `time` need `--schema NAME=float`.
