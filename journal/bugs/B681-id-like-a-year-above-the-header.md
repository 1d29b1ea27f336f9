# B681: an id that looks like a year was passed over as a title, fixed in part (open)

**Found by** a model testing the fixes, as a lead.

**How it showed**. `2034 (urgent)` above a takedown file's header was dropped, with exit 0.

**Cause**. Since B560, any number from 2000 to 2099 with words after it began a title.

**Fix**. Only 2020 to 2029 do. Any other number of four digits or more is taken for a row, and the list is refused.

**Test**. `ParseIdList.NorIsOneThatBeginsWithAnUnlikelyYear` failed before. `AnIdThatIsALikelyYearStillPassesForATitle` is an expected failure.

**Cost**. A title such as `2019 removals` or `2030 removals` is refused, and must be deleted.

**What failed**. Nothing tells `2027 (urgent)` from the title `2027 (January)`, and refusing both was B560. The command says how many lines of title it passed over.
