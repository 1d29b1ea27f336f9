# B2019: a takedown or an addition was confirmed although its entry was never synced

**Found by** a model testing the connectors.

**How it showed**. `fsync` of the log's directory failed once. The command succeeded, and no later sync covered the entry's name.

**Cause**. A directory shows a name before it is durable. At its next try the writer found the entry by reading, and committed it.

**Fix**. `Store::Sync` makes an object durable that was only read. `LogWriter` calls it for every entry. So does the leader before it adopts a lineup, or relies on a checkpoint that is there already.

**Test**. `LogTest.AnEntryWhoseWriteFailedIsSyncedBeforeItsCommit`. No real power cut was run.

**Cost**. One more `fsync` of a directory for each entry, and nothing on S3.
