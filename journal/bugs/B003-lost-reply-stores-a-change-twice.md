# B3: a lost S3 reply stored a takedown change twice

**Found by** a model testing the clients.

**How it showed**. S3 stored a `takedown replace`, and the reply was lost. Another command's `add 7` was acknowledged on top. The retry then stored
the replacement again, and 7 was served.

**Cause**. The retry's conflict with its own first try was taken for another writer's entry.

**Fix**. An entry has a random token and the cluster's id, so its digest is one command's alone. After a conflict or any other error, the writer reads
the digest under that number. A second way to write twice was a writer that found a checkpoint 16 ahead, and assumed that it had filled a deleted
number. It now looks at the next entry's parent. If that is deleted too, a plain `add` is written again, which can let no item be served, and any
other change fails.

**Test**. `TakedownLog.AChangeWhoseReplyIsLostIsStoredOnce` and `NorIsItStoredAgainAfterACleanUp` failed before. The simulation repeats requests, and
now checks that no takedown is stored twice: it finds the planted bug `NoReadBack`. `test_the_takedown_log_of_each_release_opens_whole` has a log that
each release wrote.

**Cost**. 27 bytes an entry, in fields that earlier releases pass over. One more read for each lost race.
