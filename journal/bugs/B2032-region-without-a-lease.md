# B2032: without a lease, a region that returned served what was taken down meanwhile

**Found by** a model reading the project's records.

**How it showed**. The manual set two regions up and published to both before it spoke of leases, and then gave one only to the second region.

**Cause**. A lease is off until its first command.

**Fix**. The set-up now begins by giving both regions one. No default can do it instead. The regions share nothing, so one that returns sees the same whether a video was taken down elsewhere, or it is a lone cluster after a loss of power. The first must refuse, and the second must serve. Only the source of takedowns can tell them apart, and the lease is how it does.

**Test**. The page's commands are among those that the tests follow, and `tests/test_two_regions.py` shows the lease at work.

**Cost**. None. Whoever leaves that step out still has the fault.
