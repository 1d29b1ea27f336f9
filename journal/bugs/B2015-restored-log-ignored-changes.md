# B2015: a restored cluster confirmed additions and changes, and ignored them

**Found by** a model testing the operator's tools.

**How it showed.** A copy had the item log up to position 1, and a generation that was built with `--position 10`. After the restore, `items add` printed 2, and no replica served the item.

**Cause.** The restored log used its positions again, and a replica skips all up to its index's.

**Fix.** The leader takes no change before the log has reached the highest position in any stored manifest. It skips there with two empty entries.
Readers and other writers look only at the next number, so the first entry has that number, and announces the second. Padding every position could have taken 108,000 entries.

What 0.6.0 has confirmed since the restore, the leader appends again, in order and once. The restore is the first recovery whose file is younger than the generation's manifest.
In a copy that has not kept the files' times, such as a bucket, that cannot be told. Changes then come back only if the log is still behind, and only those since the last `recover`.
Any others look just like what the export left out on purpose, and must be repeated.

**Tests.** `test_a_restored_log_goes_on_after_all_that_refers_to_it`, the last four of `item_repair_test.cc`, and `item_loss_simulation_test.cc`.
`test_what_a_restored_cluster_of_0_6_0_confirmed_and_ignored_comes_back` failed while only a log that was behind was mended.

**Cost.** A leader reads each stored manifest once.

**In 0.8.0** the conversion of such a store has `status` name the positions for a week: `test_in_a_copy_without_times_it_is_named`. It cannot bring them back by itself, since that would also bring back what the export dropped on purpose. No release since 0.6.0 makes more of them.

**The operator can,** with the `items repair --repeat-from POSITION` that `status` shows. The leader then repeats each stream from there to its end, and takes no other change meanwhile. A command that read the writes and sent them again
could have undone one that came in between. The same test now runs it, and `ItemRepeatTest` has a change of leader. Additions that were trimmed are only named. It is refused while 0.7.0 may lead, which would confirm it and do nothing.

**A repeat over a lost write.** A second reader set a value to A and then to B, exported B, and lost B's segment. The repeat passed over the hole, restored A for good, and reported success.
Now the command verifies every stream from the position on, and refuses if anything is missing, damaged or given up. It verifies them again at the end, in case a repair has given something up meanwhile.
A hole of 0.6.0 inside one of its packs is no longer seen once a repair has kept that pack.
`NothingIsRepeatedOverALostOrDamagedWrite` and `ALossDuringTheRepeatIsReported` failed before.

**Two more wrong answers,** from a third reading:

- The leader itself still passed over a loss, in its own repeats and in one that came after the command's check. A then undid B even on replicas that had read B. Restoring B's segment made the log whole, so nothing said so.
  The reason given was that a repair would wait behind the repeat. Now the repeat waits, and the leader takes repairs and refuses all else, with the two remedies. What a repair gives up is passed over, and the operator has been told to repeat it.
  To take writes meanwhile would not do: the rest of the repeat would undo them. `TheLeadersOwnRepeatWaitsAtALossUntilItIsRestoredOrGivenUp` and `ALossDuringTheRepeatStopsItUntilTheWriteIsBack` failed before.
  `ALossDuringTheRepeatIsReported` now has a repair give the loss up, as only that can still undo a write.
- A repeat of over 8 MB takes several entries, and between them replicas showed A, though `items set` had confirmed B. We had listed that as a cost. Now they read a repeat of changes only once it is whole.
  Dropping replaced values in the leader would have needed the whole range in its memory. `ALongRepeatNeverShowsAValueThatALaterOneReplaces` failed before.

**A fourth reading** found that part of a repeat could still be served. Its last entry cleared the range, so a replica that got A's segment and UNAVAILABLE for B's took that for an ordinary partial reading.
It served A throughout the outage, and so did one that restarted. Now the last entry leaves its own position in `repeat_after`, and a partial reading counts only from there on, and never during a repeat.
`PartOfARepeatIsNotServedThoughTheStoreWithholdsTheRest` failed before.

| Option | Outcome |
|---|---|
| Count no partial reading | Not built. No replica could restart while the store is away and the newest entry is a change that none has. |
| New fields for the finished range | Not built. They would spare that restart after a repeat of one entry, but only the last range would be known. |
| **Keep the end in `repeat_after`** | Chosen. 0.7.0 reads that field only beside `repeat_through`. |

So a replica cannot load while the store withholds a repeat's last segment and no peer has it. A repeat that a leader of 0.7.0 finishes leaves no end, and is read as before.

The same reading found that a waiting repeat advised a new export, though the leader refuses its trim then. It now names `genpin items repair`. `ALossDuringTheRepeatStopsItUntilTheWriteIsBack` failed before.

Repeats skip the admission of writes, whose refusal would stop the log. That loses nothing: a replica without the memory stops following, claims no later position, and says so in `status`.

**Two repeats at once.** A leader that planned its own repeat while an operator's was unfinished replaced that one's range. The operator's earlier writes were then left out, and what had already been appended fell inside the new range, where an old value could come last.
Now the two join: the range keeps its end, and begins at the earlier start. `TheLeadersOwnRepeatJoinsOneThatIsUnfinished` failed before. It shows the writes that were left out. The old value needs a repeat of over 8 MB, and rests on reading.
