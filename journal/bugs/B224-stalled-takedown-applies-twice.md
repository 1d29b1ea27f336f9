# B224: a stalled takedown command applied its change twice

**Found by** a model testing the control record.

**How it showed**. A `takedown remove` stalled just after storing its version. The item was taken down anew, and a clean-up followed. The command woke
and stored the removal again, so the item was served.

**Cause**. A writer that found a checkpoint 16 ahead assumed that it had filled a deleted number, and tried again.

**Fix**. That of B3. The writer looks at the next entry's parent. If that is deleted too, a removal or a replacement fails, and says that it may be stored.

**Test**. `TakedownLog.NorIsItStoredAgainAfterACleanUp`, which failed before that fix.

**Cost**. A plain `add` that stalls so long is still stored again. That can undo a later removal, but lets no item be served.
