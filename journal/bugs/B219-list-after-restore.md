# B219: after a restore of etcd, `takedown list` left out acknowledged takedowns

**Found by** two models, testing the control record and the runbook.

**How it showed**. Until a controller led again, `list` printed the snapshot's list, and exited 0. Given to `replace`, it let the later items be served.

**Cause**. The command went by the record alone.

**Fix**. It takes the higher of the record's version and the markers', as a change does.

**Test**. `TakedownTest.AListAfterARestoreOfEtcdHasWhatWasAcknowledgedSince`. It was written after the fix, and fails with the markers left out.

**Cost**. `list` also reads the markers.
