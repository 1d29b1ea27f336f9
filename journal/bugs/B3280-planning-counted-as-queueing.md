# B3280: planning counted as queueing

**Found by** a model reading the steps of a feed's requests.

**How it showed.** The step `join` took 3.2 ms, though groups waited at most 1 ms for each other, and `plan` only 0.9.

**Cause.** A round noted the time when it was made, which was before its search was planned. All time from then until its departure counted as waiting for the lane.
So admission took 2 ms or more of a feed's planning for a queue, against a target of as little as 3 ms, and `genpin_step_seconds` showed it under `shards`.

**Fix.** The time is noted after planning. The same steps then took 1.4 and 3.3 ms.

**Test.** None, since it would be a test of speed. `bench/run --timeline` shows both steps.

**Cost.** One more reading of the clock for each round.
