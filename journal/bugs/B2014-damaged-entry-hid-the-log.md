# B2014: with an empty etcd, one damaged entry hid the whole item log

**Found by** two models, one testing the item log and one the operator's tools.

**How it showed.** The newest entry of a backup had a wrong byte. Replicas turned ready with no addition, `status` named nothing, and `items repair` failed. With all entries missing, the log began again at 1.

**Cause.** A replica took any error of the store for an empty log, and nothing could get past the newest entry.

**Fix.** Replicas stay unready and name the entry. The repair stores a new last entry, from the newest whole one and the segments since, so nothing intact is lost.
If there are segments and no entry at all, the leader does that by itself, since a sound backup of a log that has just begun looks so.
A twin, found by reading: with only the second entry missing, the first passed for the last. A new leader, or one whose etcd has gone back, now lists the entries.

A store that lacked only its newest entries passed for an older backup once etcd was lost too, and intact additions were dropped. Now a new leader takes up the segments that follow the last entry without a gap, and goes on above all that are stored.
That is right for a backup too: they were confirmed, or their callers never learnt their fate. It stops at a gap, since a sound backup has those and must need no repair, and at twins. `recover` says from where to repeat.

**Tests.** `ADamagedLastEntryIsMadeAnewFromTheSegments`, `ALogThatLacksEntriesDoesNotBeginAgain` and `test_a_damaged_last_entry_in_a_backup_is_named_and_mended`.
`SegmentsOutlastTheNewestEntriesAndEtcd` and the two after it fail if no segment is taken up. `item_loss_simulation_test.cc` now loses entries and etcd together.

**Cost.** That listing, and one of the segments, delay the first write after a change of leader. On S3 each has up to 108 pages, after six hours of steady uploads.
