# B84: requests with a large `count` starved at half load

**Found by** a model reading the project's records.

**How it showed.** At half of the peak, with 5% of requests for 768 items, 11% of those were answered in 50 ms, and 4% of those for 2,000. For 767, all were.

**Cause.** Ordinary passes follow one another without a pause at any real load, so costly scans never had more than their ninth of the time.

**Fix.** They get half, while the last ordinary frame has queued for under 3 ms. Beyond that they have their ninth, as before.

**Test.** `ScanTurns.CostlyFramesGetHalfOfTheTimeUnlessOrdinaryOnesQueue`, which fails with the fix undone: costly frames get 108 slices, not 485. The finder's script, on six crowded cores in place of eight, then had 96% answered in 50 ms, and 78% of
those for 2,000. Of the other requests, 99.8% or more still took under 40 ms.

**Cost.** While costly or trial frames wait, an ordinary pass takes up to twice as long. Requests for 2,000 items still miss a deadline of 50 ms at times.
