# B1761: on shared cores, 1% of costly requests make others late

**How it shows.** A cluster of 16 x 2 shares four cores, with 500,000 items, at half of the rate that it has just held. One request in 100 excludes its user's best 10,000 items.
In four runs on a busy machine, 100, 98.3, 99.2 and 77% of the others were within 40 ms, at 1,625, 1,875, 2,375 and 2,500 requests/s. Without the costly ones, all were.

**Likely cause.** A priority holds within a process, and not between processes that share cores ([load-control](../load-control.md#large-batches)). In the worst run the cluster's use rose from 2.9 cores to 3.6.
On cores of their own, 5% of the largest requests left [99.99% of the others](../../docs/performance-faults.md) in time.

**Closed as a matter of speed.** Nothing was changed. All that was seen is answers later than 40 ms, on cores that were nearly full. So there is no test.
