# B41: an acceptance carried over to a generation that the command of 0.2.0 staged

**Found by** a model testing backup, restore and upgrade.

**How it showed**. A catalog of a tenth of the size went live unheld.

**Cause**. That command keeps the fields that it does not know, and the accepted reasons did not say whose they were.

**Fix**. The staged generation's own entry counts the objections that were raised to it. While there have been none, reading the record drops what is
left of another's.

**Test**. `Decisions.AnAcceptanceEndsWithItsGenerationWhoeverStagesTheNext` fails without it.

**Cost**. None.

**What failed**. A new field with the generation's id would have been left stale by the controllers and commands of 0.3.0 and 0.4.0.
