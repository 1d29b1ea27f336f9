# B49: a runaway request got a sound neighbour refused as invalid

**Found by** two models, testing the request path and the record of requests.

**How it showed.** A request of 100 ms, answered alone, got `INVALID_ARGUMENT` beside a runaway in 10 of 10 batches.

**Cause.** A runaway quartered the time of the other runs of its call, and one that overran the quarter was blamed like any other. Results
that were ready were also computed again, in the quarter.

**Fix.** A run that was cut short is run again with its whole time, as long as the call has used under 0.6 s. Otherwise it gets
`RESOURCE_EXHAUSTED`, which clients send on. A runner hands its results over every 25 ms. A death outside any run is blamed on none, and if
a call ends two runners without a word, its runs go one by one.

**Test.** `TowerFiles.ARunawayTakesNoTimeFromASoundNeighbour` and `ACallThatAProcessCannotReadCostsOneRequest`, which failed before.
`ManyRunawaysLeaveTimeForAnAnswer` replaces a test that demanded the refusal after 50 ms. Under the thread sanitizer on a crowded machine it failed,
presumably as a new runner spent the sound request's 25 ms on its start. That did not repeat. Trying until one call passed was judged less strict, and undone.

**Cost.** Two runaways in one group hold it for 0.45 s, not 0.25 s. Of many, the later ones are now retried elsewhere. A call that takes
over 25 ms costs a further round trip to its runner.
