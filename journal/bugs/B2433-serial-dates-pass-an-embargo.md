# B2433: a spreadsheet's serial dates passed an embargo

**Found by** a model testing the clients and input files.

**How it showed.** One film of 1965 in the column, or the name `valid_to`, let 47484 pass as seconds of 1970.

**Cause.** The fix of B2049 needed all rows to look like days, and a name from a short list.

**First fix.** Half of the rows were enough, counting zeros. We also added names such as `valid_to` and `end_time`. That refused sound files, and was undone. Under any other name, the file was byte for byte one of counts.

**Fix.** Names no longer count. Digits in CSV need a declared type, and a `time` must be ISO. See [declared-inputs.md](../declared-inputs.md#attributes). An attribute that is declared as an `int64` takes any whole number, so declare dates as `time`.
So does a `float`. A model testing the upgrade showed that to be a step back: 0.7.0 stored times as floats, so an upgraded cluster took 47484 for `embargo_until`, which 0.7.0 had refused by its name. We briefly refused numbers in the range of days for any of the cluster's floats. That judged values again, and gave way to [B2840](B2840-old-time-took-serial-dates.md), which knows the old floats.

**Test.** The case `premiere` of `test_text_that_could_be_misread_is_refused`, and `ATimeInCsvIsIsoUnlessItIsDeclaredAsSeconds`.

**Cost.** `index build` needs `--schema` or `--store` for numbers in CSV. Unix seconds for a `time` need `--schema NAME=float`.
