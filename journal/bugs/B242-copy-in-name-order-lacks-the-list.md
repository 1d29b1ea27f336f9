# B242: a copy of a running store in the order of names could lack the takedown list

**Found by** a model testing the fixes to the store.

**How it showed**. A clean-up ran after the copy had read the checkpoints and before it read the changes. `recover` and `cluster up` named the loss,
and gateways refused until the list was replaced.

**Cause**. The clean-up deleted the changes as soon as it had written their checkpoint. A copy is only sure to have what was there from its start to its end.

Markers had the same fault, and there it was silent. Each takedown's marker replaces the one before within minutes. A program that lists first and
reads later, as `rsync` does, could miss them all, and the copy then came up on an older list or an older generation.

**Fix**. A checkpoint replaces older objects only once the leader has known it for six hours. A floor's first marker stays as long as its last. On an empty etcd,
`recover` takes the newest list that has a head and is whole, since heads are written for versions in force and last as long as their changes. If the
marker is ahead of the changes, it names that list, and `takedown list --newest-whole` prints it.

**Test**. `Sweep.ACopyInAnyOrderHasTheGenerationAndTheListOfItsStart` and `StoreCopies.RecoverFindsTheTakedownsWhoseMarkersACopyHasMissed` failed before.

**Cost**. Six hours of changes and checkpoints stay in the store. Every change lists them, so no more than about 2,000 versions are kept. A copy that outlasts
either bound needs the runbook's order.

**What failed**. Moving spent changes to a folder that sorts last helps only a copy in the order of names. Keeping every marker would slow the
listing that gateways renew their permits with.
