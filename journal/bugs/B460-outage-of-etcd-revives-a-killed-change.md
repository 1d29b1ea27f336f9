# B460: after an outage of etcd, a killed takedown change takes effect with the next one

**Found by** a model testing the fixes to takedowns.

**How it showed**. A `takedown remove` was killed, and etcd was down for 20 s, as after a loss of power. Then `takedown list` still had the item, which
by the runbook means that the removal never takes effect. The next `takedown add`, of another id, exited 0, and the first item was served again.

**Cause**. etcd gives every lease its full time again when it starts or elects a leader. `TakedownWriters::FindSilent` takes the dead command's key
for a sign of life for 6 s more, however old it is.

**Fix**. A command writes a new value each time, and another counts it alive only if it has seen the key appear or change, between two looks of the last 6 s.
While a key neither changes nor ends, the other waits. Each command takes a first look before it stores its change, so it knows later commands at first sight.

The other leased keys were read for the same mistake. A dead node's status, a name's claim and the lead also last one lease more after a restart, which only
makes others wait: commits and permits go by direct answers and by clocks.

**Test**. `TakedownTest.NorIfEtcdHasRenewedTheirLeases` and `test_a_killed_removal_does_not_come_with_the_first_change_after_an_outage_of_etcd` failed before.
`TakedownTest.ACommandIsNotTakenForDeadWhileItsLeaseLasts` guards the other side. With the wait on a key that still exists (`HasKey`) taken out, it failed:
the living command's id was withdrawn. It still passes if a sign counts for only 2 s, since that wait then covers it.

**Cost**. One more read of etcd for each command. A change that comes within 6 s of a killed one, or of etcd's return after that, waits up to 12 s to withdraw it.
Before, it put that one in force at once.

**What failed**. Writing etcd's term into the key was thought of, and needs no wait. But a restored snapshot brings back the keys and begins the terms again.
