# B63: the trial passed a generation that answered nothing

**Found by** a model reading the code.

**How it showed.** A staged tower that was lost was "tried on 64 live requests" and replaced a sound one. Then 20 of 20 requests were
refused.

**Cause.** Every request counted as tried, and every `UNAVAILABLE`, `DEADLINE_EXCEEDED` and `RESOURCE_EXHAUSTED` was forgiven.

**Fix.** Such a request no longer counts. If the staged generation answers none while the serving one gets further, the trial goes on for
its whole 20 s, and then those requests are refusals. A trial during which a tower is lost is thrown away. A gateway that has only just
begun to serve is not taken for idle.

**Test.** `test_a_generation_that_answers_nothing_fails_its_trial` in `tests/test_stalled_rollouts.py`, which failed before. `TrialTally.*`
and `Rollout.AGatewayThatHasJustBegunToServeIsNotKnownToBeIdle` have the rules.

**Cost.** Under an overload that sheds mirrored requests, each of the trial's two steps takes up to 20 s. An idle cluster's rollout waits
until its gateways have served for 6 s.
