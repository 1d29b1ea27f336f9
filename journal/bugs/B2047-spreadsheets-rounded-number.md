# B2047: a spreadsheet's `4.81516E+11` was taken for an exact creator

**Found by** a model testing exports and input files.

**How it showed.** A user who blocked the real creator got the video. `12.000` between semicolons was 12.

**Cause.** Any whole double under 2^53 passed for an integer.

**Fix.** For an int64 attribute, a cell with an exponent or in the form of thousands is refused. In other columns those are refused only as a spreadsheet writes them: six digits with `E+10` to `E+19`, or a point before three digits throughout a file with semicolons.
At first `index build` held a `creator_id` only to the looser rule, though it then read it as integers, so `4.81516e+11` passed. A model testing the fix found that.

**Test.** `tests/test_awkward_values.py`, and `test_text_that_could_be_misread_is_refused`.
