# B7: after a restore an id was claimed twice, and a rollback served the wrong model

**Found by** a model testing backup, restore and upgrade.

**How it showed**. A copy of a running store had generation 3's marker and not its claim. The next command claimed 3 again, and `rollback --to 3` then
served that command's model.

**Cause**. Ids came from the claims alone, and a rollback took its manifest from the claim.

**Fix**. An id is above every claim, verdict, marker and log entry, and above the record's. A rollback takes its manifest from the marker. `recover`
stores the claims and verdicts that marked generations lack, and a store that has only markers no longer counts as new.

**Test**. `Recovering.ACopyTakenInAnyOrderServesOrNamesAWholeGenerationAndReusesNoId` tries 32 mixtures of early and late folders. It and
`ARollbackGoesByTheMarkerWhereAnEarlierReleaseClaimedItsIdAgain` fail without the fix. Two tests made a generation costly by editing its claim, and
now edit its marker.

**Cost**. Three more listings for each claim.
