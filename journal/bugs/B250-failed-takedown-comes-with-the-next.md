# B250: a takedown change that failed took effect with anyone's next change

**Found by** a model reading the project's records, which allowed it.

**How it showed**. A `takedown remove` fails with "NOT in force", or is killed. A week later somebody adds another id, and the first item is served again.

**Cause**. Each version builds on the newest in the store, in force or not.

**Fix**. A command that fails before it has put its version in force appends one that undoes it. That holds the difference between the list as stored
and as it would be without the changes that have failed, so others' changes to the same ids stand. It is an ordinary entry to earlier releases. The
first SIGINT or SIGTERM does the same.

For one that is killed or loses the store, the next command does it. Each holds a key in etcd under a 6 s lease while its version waits, and nobody
puts in force a version that has neither a key nor a withdrawal. The lease is only a hint, and the store decides. The next command posts a notice, and
then withdraws only what no marker covers. A command reports success only after its marker, and only if it then finds no notice.

**Test**. `TakedownTest.TheChangesOfCommandsThatWereKilledDoNotComeWithTheNext`, the five after it, and
`test_a_removal_that_is_interrupted_or_killed_does_not_come_with_the_next_change`.

**Cost**. Each command takes a lease, writes a key, and lists the notices twice. The first change after a kill takes 3 s longer, and reads the whole list.
A command that stands still for 7 s while another runs fails. For 6 s after a kill, another command may still put the change in force, as the killed one might have.
Commands before 0.5.0 neither withdraw nor are withdrawn, since they would overlook a notice and report success.

**What failed**. At first a command renewed its lease only between calls, so one lost reply from S3 had it taken for dead. A thread now does that, from before the
entry is stored. Three other designs failed on paper. With etcd as the judge, a restore lets a paused command succeed after the verdict, and the withdrawal then
undoes a confirmed takedown. Controllers that put every stored version in force would be safe, but would carry out a `replace` that its operator had killed.
The entries' dates cannot tell a dead command from one that waits for a gateway in under half a minute.
