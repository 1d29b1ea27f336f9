# B546: commands under sudo made folders in the store that the controllers could not write

**Found by** a model testing the operator's tools.

**How it showed**. The nodes ran as the store's owner, and commands as root. Publishes exited 0, but nothing was ever cleaned up. After an `abort` of the first generation, the next
rollout waited on `Permission denied`.

**Cause**. A folder of the store belongs to whoever first needs it.

**Fix**. A folder that root makes is given to the owner of the one above it.

**Test**. `DirectoryStore.WhatRootMakesBelongsToTheStoresOwner` failed before. It needs root.

**Cost**. None. Folders that an earlier release's command made stay root's until a `chown -R`.
