# B2712: requests with a seen list never avoided a sick replica

**Found by** a model running a feed's traffic against release 0.7.0.

**How it showed.** One of four replicas ran a tenth of the time. With seen lists of 500 ids or more, 25% of requests were late in every second, at about 160 ms. With Bloom filters in their place, 99.9% were in time.

**Cause.** Such a request counted as costly. A copy's share goes by ordinary frames alone, and a costly frame was hedged only after 15% of its deadline.

**Fix.** A request is costly only [against the traffic's own](../usual-work.md), so a feed's frames are ordinary. A frame that is costly is hedged as soon as its copy is late with ordinary ones.
With one of three copies sick and 1,000 seen ids, none of 200 requests a second was late from the third second on.

**Test.** `Intakes.AFeedsRequestsAreOrdinaryAndTheWindowHoldsAsManyOfThem`, and `ScatterTest.ACostlyFrameIsHedgedOnceItsCopyLeavesAnOrdinaryOneUnanswered`.

**Cost.** Traffic in which every request takes over 128 plain ones' work is still all costly, and so still does not avoid a sick replica.
