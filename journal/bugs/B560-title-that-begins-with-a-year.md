# B560: a takedown file titled `2027: removals` was refused

**Found by** a model reviewing the fixes to takedown files.

**How it showed**. The command said that line 1 was above the header and could be a row. `2027 removals` passed.

**Cause**. A line that begins with a number is taken for a row such as `5001: urgent`, unless the number is short and a space and a letter follow.

**Fix**. A year from 2000 to 2099 is no id there if words follow in the same cell, whatever stands between.

**Test**. `ParseIdList.NorIsALineThatBeginsWithAnIdOrHasOneInTheHeadersForm`, whose new titles failed before.

**Cost**. `2027: urgent` above a header is a title also if item 2027 was meant. The command says how many lines of title it passed over. `2027,urgent` is still refused.
