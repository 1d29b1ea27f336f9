# B221: `status` was silent about a controller's certificate

**Found by** a model testing the operator's tools.

**How it showed.** Half a renewal reached the controllers, which would not have started again. `status` had no problem.

**Cause.** Only gateways and replicas checked their files, as only they had a status to report in.

**Fix.** A controller puts the same check into its report.

**Test.** `test_status_warns_of_a_certificate_that_expires_soon` also waits for a controller's warning, which 0.4.0 never gives.

**Cost.** None.
