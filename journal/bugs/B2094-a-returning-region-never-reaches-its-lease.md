# B2094: a returning region's queue never reached its lease

**Found by** a model testing takedowns and regions.

**How it showed.** The region never served again.

**Cause.** A publish waited for a trial, which needed a lease. The lease was queued behind an upload, which needed that publish.

**Fix.** A lease guards only what reaches a client. So a gateway without one takes part in a trial, with the requests that it refuses, and does not tell the controller that it is out of service.

**Test.** `test_a_region_whose_lease_has_ended_can_publish` failed without the fix.

**Cost.** If the balancer sends the region nothing, the trial sees no request, as in any lull.
