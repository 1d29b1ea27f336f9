# B681: an id that looks like a year was passed over as a title

**Found by** a model testing the fixes, as a lead.

**How it showed**. `2034 (urgent)` above a takedown file's header was dropped, with exit 0.

**Cause**. Since B560, any number from 2000 to 2099 with words after it began a title.

**First fix**. Only 2020 to 2029 do. Any other number of four digits or more is taken for a row, and the list is refused.

**What failed**. Nothing tells `2027 (urgent)` from the title `2027 (January)`, and refusing both was B560. The command says how many lines of title it passed over.

**Fix**. Both readings are now refused, by [one rule](../input-files.md#one-rule-in-place-of-the-guesses) for all text that is passed over.

**Test**. `ParseIdList.ATitlePassesOnlyWithoutNumbersAndLinks`.
