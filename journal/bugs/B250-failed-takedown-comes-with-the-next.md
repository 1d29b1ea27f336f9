# B250: a takedown change that failed took effect with anyone's next change, fixed in part (open)

**Found by** a model reading the project's records, which allowed it.

**How it showed**. A `takedown remove` fails with "NOT in force". A week later somebody adds another id, and the first item is served again.

**Cause**. Each version builds on the newest in the store, in force or not.

**Fix**. A command that fails before it has put its version in force appends one that undoes it. That holds the difference between the list as stored
and as it would be without the changes that have failed, so others' changes to the same ids stand. It is an ordinary entry to earlier releases. The
first SIGINT or SIGTERM does the same.

**Test**. `TakedownTest.AChangeThatFailsDoesNotComeWithTheNext` and `test_a_removal_that_is_interrupted_does_not_come_with_the_next_change` failed
before.

**Cost**. A failure reads the whole list once. A command that is killed, that loses the store, or that cannot tell whether etcd took its write still
leaves its change. The last two say so.

**What failed**. Letting the next writer undo any old version that is not in force was not built. It cannot tell a dead command from a paused one that
is about to succeed, and would need a verdict in the store for every version.
