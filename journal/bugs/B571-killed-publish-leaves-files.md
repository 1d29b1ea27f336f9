# B571: an interrupted or killed `publish` left the serving tower or shards in `TMPDIR`

**Found by** a model testing the fixes to publishing and towers.

**How it showed**. Each left `genpin-earlier-*` folders, for good.

**Cause**. Only a destructor removed them.

**Fix**. A folder is locked while its command lives. The next `publish` that reads a generation back removes the same user's unlocked ones.

**Test**. `test_what_a_killed_publish_has_read_back_is_removed_by_the_next`, which failed before. It also shows that a living command keeps its folder.

**Cost**. None. The files stay until that next `publish`.

**What failed**. A signal handler cannot safely remove a folder, and misses `SIGKILL`. Files without a name would do for shards, but a tower's external
data is found by its name.
