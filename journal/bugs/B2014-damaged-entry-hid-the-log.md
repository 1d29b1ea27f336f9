# B2014: with an empty etcd, one damaged entry hid the whole item log, fixed in part (open)

**Found by** two models, one testing the item log and one the operator's tools.

**How it showed.** The newest entry of a backup had a wrong byte. Replicas turned ready with no addition, `status` named nothing, and `items repair` failed. With all entries missing, the log began again at 1.

**Cause.** A replica took any error of the store for an empty log, and nothing could get past the newest entry.

**Fix.** Replicas stay unready and name the entry. The repair stores a new last entry, from the newest whole one and the segments since, so nothing intact is lost.
If there are segments and no entry at all, the leader does that by itself, since a sound backup of a log that has just begun looks so.
A twin, found by reading: with only the second entry missing, the first passed for the last. A new leader, or one whose etcd has gone back, now lists the entries.

A store that lacks only its newest entries still counts as an older backup once etcd is lost too. While etcd has them, `status` names that loss ([B2016](B2016-controller-on-a-copy-confirmed-additions.md)).

**Tests.** `ADamagedLastEntryIsMadeAnewFromTheSegments`, `ALogThatLacksEntriesDoesNotBeginAgain` and `test_a_damaged_last_entry_in_a_backup_is_named_and_mended`.

**Cost.** That listing delays the first write after a change of leader. On S3 it has up to 108 pages, after six hours of steady uploads.
