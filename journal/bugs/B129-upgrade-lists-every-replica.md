# B129: from 0.1.0, `upgrade next` listed every replica at once

**Found by** a model testing the operator's tools.

**How it showed.** Once they were restarted, every gateway refused.

**Cause.** A replica of 0.1.0 reports no assignment, so it seemed to serve nothing.

**Fix.** While a node of 0.1.0 runs, `status` lists nothing and points to the changelog, whose steps go by zone.

**Test.** `Upgrade.ListsNoReplicaThatDoesNotTellItsShards`. It fails with the earlier rule, which lists all six.

**Cost.** None.
