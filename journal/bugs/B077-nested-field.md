# B77: one small request got its whole group refused

**Found by** a model testing the request path.

**How it showed.** An unknown field nested 99 deep got 60 of 60 neighbours `UNAVAILABLE`, with any tower.

**Cause.** Each request was copied whole into the call to the tower's process, two messages deeper. That process's parser refused the call,
and it ended without a word.

**Fix.** `Signature::CopyInputs` copies the history and the values of the features that the tower reads, and nothing else. The price of a
request now also counts its strings and its empty features, so large ones are not grouped.

**Test.** `TowerFiles.UnknownFieldsOfARequestDoNotReachTheTower`, which failed before.

**Cost.** None. Exclusions and unused features are no longer copied.
