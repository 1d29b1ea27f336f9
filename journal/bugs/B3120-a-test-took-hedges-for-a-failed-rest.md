# B3120: a test took hedges for a lagging copy's failure to rest

**Found by** a model running the unit tests under ThreadSanitizer. `ScatterTest.ACopyThatLagsInTheItemLogRestsUntilItHasCaughtUp` saw no 2,000 answers in a row from the level copy within 30 s. It also failed on a crowded machine.

**Cause.** A copy that lags in the item log counts as just behind, so it stands in while the level copy is late: it takes the hedge, and then the next frames until the level copy has answered.
The test's copies answer at once, so a frame is late after 1.7 ms. A slow machine delays one frame in 2,000 by that much, and each time the count began anew.

We also suspected that the rest ends too early. It does not: the new test excuses nothing but a late level copy, and passes.

**Why the product stays.** The lagging copy's answer is right, states its `position`, and is not used for a request whose `min_position` it lacks. A hedge goes to another level copy if there is one.
Without that stand-in, a set of two would have no hedge whenever one copy fell a second behind in a burst of writes. The manual now says so.

**Fix.** The test still wants 2,000 answers from the level copy, but excuses an answer from the other if its round was hedged, or followed one that the level copy had not answered.
After the copy has caught up, hedges no longer count towards the 1,000 scans that it must get.
