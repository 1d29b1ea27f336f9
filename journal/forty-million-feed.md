# A feed over 40M items on separate machines

## The questions

One machine of 32 cores holds one copy of the catalog, shares its cores among all roles, and has no network. A feed's replies are ten times a plain request's, so it cannot tell us these.

1. **What limits a quarter of the fleet at a quarter of the load: the replicas, the gateways or their network?** The smallest true slice is 48 replicas of eight cores in rows of 16, and 14 gateways of four, at 25,000 requests/s.
   From the search alone we expect replicas of Zen 5 to need about half of their cores. We expect the gateways to be full, since each must plan 1,800 requests a second and take in 125 MB/s.
2. **What do the feed's writes and a rollout add,** with 62 nodes that follow the item log?

Exports, indexes and the store are made ready on five machines before the others start.
