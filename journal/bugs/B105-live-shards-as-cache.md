# B105: from the third generation on, the kernel counted live shards as cache

**Found by** a model reading our dependencies.

**How it showed.** A replica needed 199 MiB, and the kernel listed 66 as anonymous.

**Cause.** Spare pages were given to `MADV_FREE` and then written to again. That keeps their content, but leaves them on the list of cached
files.

**Fix.** `Pages` unmaps each spare page just before it faults a new one in. The kernel hands out first what it got back last, so the memory
does not lie free. No page is moved with `mremap` any more, so mappings no longer multiply toward `vm.max_map_count`.

**Test.** `Pages.FreedOnesAreExchangedForNewOnes`, which fails if spare pages are moved and written to again (no fault, where 64 are due). It counts page faults, since only root may read the kernel's lists.

**Cost.** Whether this still spares a virtual machine's network, as in [keeping-memory.md](../keeping-memory.md), was not measured.
