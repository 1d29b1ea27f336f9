# B401: a legal takedown list took every node past its memory limit

**Found by** a model testing the core.

**How it showed**. Under limits of 128 MiB, two changes of 2.4 million ids exited 0. A replica went from 26 to 152 MiB, and the gateway from 53 to 180.

**Cause**. Nothing counted the list's memory.

**Fix**. A command refuses a change of over 10,000 ids unless every live node has room for two tables of the new list beside its generations. Nodes leave that
much out of what they give to requests.

**Test**. `TakedownTest.ALongChangeIsRefusedIfANodeLacksTheMemoryAndAShortOneNotYet`.

**Cost**. Such a change reads the list once more. Short changes were not checked until [B461](B461-long-changes-at-once-pass-the-memory-limit.md).

**What failed**. A node that refused to read the list would have to stop serving, and all would do so at once.
