# 200,000 requests/s with the tallied scan

[The earlier runs](two-hundred-thousand.md) missed at 2M items by one window, and at 40M by far. The scan has since become 1.9 times cheaper at 40M.

## The questions

One machine of 32 cores holds one copy of 40M items, and has no network. So it cannot tell us these.

1. **Does a quarter of the cluster carry a quarter of the load within 40 ms, at which row width, and what limits it?** The smallest true slice is 48 replicas of eight cores,
   which is three copies in rows of 16, with ten gateways, at 50,000 requests/s. Each replica and each gateway then has the queries, passes and frames that it would have in the whole.
   It has fewer copies to choose from, so it should err on the bad side. We expect a p99 of 25 to 40 ms, since replicas that only spun for 1.5 and 2.5 ms a query gave 19 and 28 ms on quiet hosts, and 34 and 51 on busy ones.
2. **How long does a `publish` of 40M items take** with [the index stored by its build](large-publish.md), and does loading it show in p99?
3. **Are 200,000 requests/s over 2M items sustained** on 256 replica cores, and on 128?

Exports, indexes and the store are made ready on nine machines before the others start.
