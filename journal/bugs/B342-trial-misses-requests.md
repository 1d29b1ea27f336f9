# B342: requests that a trial does not meet escape it (open without a canary)

**Found by** a model reading the project's records, which had it as a limit.

**How it showed.** A trial took 256 requests at random, so a tower that refuses one caller in 1,000 passed three times in four at each gateway. An idle cluster had no trial.

**Cause.** The sample must be fair, since its times are scaled to the peak.

**Fix.** In part. Beside the sample, the staged tower gets the first request of each form: the features' names, types and rough sizes, and the history's rough
length. These count only as refusals, and not in a rollback, which is too urgent to be held for a rarity. A cluster that was busy in the last day now waits 30 s for its traffic
([B408](B408-outage-skips-trial.md)). What remains is a request that differs only by a value, or that does not arrive during the trial.

**Test.** `TrialSample.HasARequestOfEachFormHoweverRare` and `TrialTally.AChosenRequestCountsOnlyAsARefusal`. `TrialSample.ARareValueStillEscapes` and
`Rollout.AClusterThatHasBeenIdleStillHasNoTrial` are expected to fail.

**Cost.** During a trial, a hash of each request's feature names, and up to 128 further runs of the tower. Nothing outside one.

**What failed.** We weighed three ways to close the rest, and built none.

- Keeping recent requests to replay breaks the promise that nothing of a history outlives its request, and helps no gateway that has restarted.
- Waiting for traffic without end would hang every pipeline that publishes to an idle cluster, which earlier releases document.
- Only running every request through both towers finds a rare value. That doubles the gateways' work, and still misses a value that comes a second later.

**In 0.6.0.** `publish` tries long histories and new values of features itself ([B809](B809-tower-fails-on-unseen-requests.md)). Other rare values remain.

**With `--canary`** the rest is closed for every request that its share meets, for as long as it bakes. A request that the canary's tower refuses goes to the serving tower, so the caller
is answered, and one such request ends the canary ([canary-commit-rule.md](../canary-commit-rule.md)). `test_a_tower_that_fails_on_a_rare_value_retreats_and_fails_no_request` shows it, with a tower
that passes `publish` and the trial. A plain publish is as before, so both expected failures stand.
