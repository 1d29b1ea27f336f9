# B64: one gateway that refused for lack of the store stopped every publish

**Found by** a model testing the control plane.

**How it showed.** The publish still waited after 120 s for "third to try generation 2", and `accept` said that nothing is held.

**Cause.** The gateway had the tower from a peer, so it was asked. Without a permit it never tries anything, and the wait had no end.

**Fix.** A gateway's status says when it has been unable to serve for 6 s, and the trial then leaves it out, unless all are so. After 60 s
any wait for a report is the objection `silent-gateways`. That, and the wait for a second gateway, now count as held.

**Test.** `test_a_gateway_that_cannot_serve_holds_up_no_trial` in `tests/test_stalled_rollouts.py`, which failed before, and
`Rollout.AnOperatorCanEndTheWaitForAGatewaysReport`.

**Cost.** New fields in a node's status and in the trial's record, which earlier releases ignore. Such a gateway still counts as ready for
the commit.
