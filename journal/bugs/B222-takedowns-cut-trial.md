# B222: under takedowns the trial skipped all gateways but the first

**Found by** a model checking the record of requests.

**How it showed.** With four takedowns a second, a generation that refused all of the second gateway's callers was acknowledged.

**Cause.** A gateway was in touch only if it had echoed the record's present epoch, and each takedown draws two. With none in touch, the
first report was taken for the result.

**Fix.** A gateway is in touch if it has echoed any epoch of the trial's last 12 s. The record says which step the trial is in. The second
step waits up to 12 s for every ready gateway to echo, and the first up to 3 s for the busiest.

**Test.** `Rollout.AGatewayThatIsAnEpochBehindIsStillAsked`, which fails without the fix.

**Cost.** A gateway that has just died delays a trial until its lease ends.
