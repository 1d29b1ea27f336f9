# B593: a trial that had just stopped one gateway was risked on the only other

**Found by** `Simulation.KeepsEveryPromiseWithoutRetries`, in one of 10,000 storms. It was not shown on a real cluster.

**How it showed.** "A trial took down every gateway". The gateway that was asked had been away from etcd for 15 s, while the rollout waited for a replica.

**Cause.** It returned, read the record and died of the trial. Its status was still listed, with an old epoch. The 12 s for it to echo had run from the epoch's writing, so it
was passed over as out of touch, and not seen as stopped.

**Fix.** Those 12 s begin anew whenever a gateway that is asked is missing from etcd.

**Test.** `Rollout.AGatewayThatReturnsToEtcdAndDiesOfTheTrialIsSeenAsStopped`, which fails without the fix.

**Cost.** A gateway that returns and stays out of touch holds the trial up for another 12 s.
