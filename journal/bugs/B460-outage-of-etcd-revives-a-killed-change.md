# B460: after an outage of etcd, a killed takedown change takes effect with the next one (open)

**Found by** a model testing the fixes to takedowns.

**How it showed**. A `takedown remove` was killed, and etcd was down for 20 s, as after a loss of power. Then `takedown list` still had the item, which
by the runbook means that the removal never takes effect. The next `takedown add`, of another id, exited 0, and the first item was served again.

**Cause**. etcd gives every lease its full time again when it starts or elects a leader. `TakedownWriters::FindSilent` takes the dead command's key
for a sign of life for 6 s more, however old it is.

**Fix**. None yet. A key could count only once it has been seen to be written again.

**Test**. `test_a_killed_removal_does_not_come_with_the_first_change_after_an_outage_of_etcd`, an expected failure.
