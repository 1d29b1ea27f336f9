# B2231: a trim that was held up deleted the additions of a run that served again

**Found by** a model testing the operator's tools.

**How it showed.** A standby decided to trim a retired run, and its write to the store took 25 s. Meanwhile that run was published again. The trim then took its five additions.

**Cause.** The leader applied any trim, however old the decision was. Reading the kept generations again just before sending it, as [B2002](B2002-trimmed-log-lets-a-publish-drop-additions.md) does, was not enough.

**Fix.** The leader reads them itself as it takes a trim, and refuses one that a generation needs. A generation that is staged after that is held for its trimmed position, once the leader has written the entry.

**Test.** `ATrimThatWasHeldUpIsRefusedIfItsRunServesAgain`.

**Cost.** Additions wait for that reading at each trim.
