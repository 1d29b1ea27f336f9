# B440: a backup by the runbook could restore a cluster in which every `takedown add` failed

**Found by** a model testing the operator's tools.

**How it showed**. During the third pass, 24 takedowns and a clean-up happened. The copy had versions 1 and 10 to 25, and no checkpoint. `recover` said
nothing, and each change then failed after 20 s.

**Cause**. A change builds on the newest version in the store, and `recover` checked only up to the one in force.

**Fix**. The clean-up now keeps those versions for six hours (B242), and the third pass leaves the list's changes out. `recover` names a gap that is
there even so, and its remedy.

**Test**. `StoreCopies.RecoverNamesAGapThatWouldFailTheNextTakedown`.

**Cost**. None.

**What failed**. A command could bridge a gap with a whole list. But a listing during a burst can show a gap that is none, and the whole list would then drop
changes whose commands report success.
