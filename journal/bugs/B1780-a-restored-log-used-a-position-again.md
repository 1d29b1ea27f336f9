# B1780: an index from before a restore hid later additions

**Found by** a model that compared the manual's promises with its steps for a backup. It was never released.

**How it showed.** An export noted position 1, and the cluster was then restored from a backup with an empty log. The next addition got position 1 again, and a generation of that export left it out. A change of attributes would be skipped likewise.

**Cause.** A position named only its cluster, whose id a restore keeps.

**Fix.** `recover` stores where the log ended, under a random token, and `items position` prints the newest token after the cluster's id. `publish` lowers a position to where any later recovery found the log, and says so.
After a mere loss of etcd that changes nothing.

| Option, not built | Why not |
|---|---|
| A position has its entry's digest | Entries are deleted long before an export ends. |
| The log jumps ahead at a restore | Nobody knows how far the lost one had come, and its numbers must be consecutive. |

**Test.** `test_a_position_from_after_the_backup_hides_no_addition_to_the_restored_cluster`.

[B1600](B1600-another-clusters-position.md) says what becomes of a bare number.
