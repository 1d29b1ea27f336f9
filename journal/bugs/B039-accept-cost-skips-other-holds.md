# B39: `--accept-cost` also skipped the holds for quality, refusals and a rolled-back run

**Found by** a model reading the code.

**How it showed**. A pipeline that always gives the flag published a run again from which an operator had rolled back, and it
served.

**Cause**. The flag turned off the whole comparison with the serving generation, and the trial.

**Fix**. It leaves out the three holds for cost, `slow` and `small`. The trial runs, and every other hold applies.

**Test**. `Rollout.AcceptingTheCostAcceptsOnlyCostLatencyAndSize`, which failed before.

**Cost**. With the flag, a publish under traffic takes some seconds longer, and a rollback about one.
