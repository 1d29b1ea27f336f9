# B2094: a returning region's queue never reaches its lease (open)

**Found by** a model testing takedowns and regions.

**How it showed.** The region never served again.

**Cause.** A publish waits for a trial, which needs a lease. The lease is queued behind an upload, which needs that publish.

**Fix.** None yet.

**Test.** `test_a_region_whose_lease_has_ended_can_publish` is expected to fail.
