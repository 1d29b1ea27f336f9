# B445: a stray quote swallowed a row whose id was marked, and `1,234,` was two ids

**Found by** a model testing the operator's tools, as twins of [B19](B019-stray-quote-swallows-rows.md) and [B20](B020-row-numbers-taken-down.md).

**How it showed.** A quote that was left open ran on over the line `'5002,12 inch"`, and the command passed over that row. `takedown add 1,234,` took down 1 and 234.

**Cause.** Only a bare or rounded number counted as an id, though spreadsheets and people put `'`, `=` or `#` before one. The check for grouped digits did not allow
the last comma that the parser does.

**Fix.** Wherever a line is asked whether it could be a row, quotes, spaces and those marks around the id are left out. The check allows the last comma.

**Test.** `ParseIdList.AStrayQuoteSwallowsNoRow` and `ParseIdArgument.CommasPartIdsUnlessTheyCouldGroupDigits`, whose new cases failed before.

**Cost.** A note of several lines is refused if one of them has such a number in the id's place.
