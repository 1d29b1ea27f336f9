# B218: a total outage paged nobody

**Found by** a model testing the operator's tools.

**How it showed.** With every gateway, replica and controller lost, only tickets fired. With an emptied etcd, not even `GenpinNoController` did.

**Cause.** `GenpinNothingAnswered` needed the controllers' present figures, and a controller without a record exported zeros.

**Fix.** The rule looks back a day for a generation and a peak, and without the controllers goes by the gateways' own permits. A controller without a record exports none of
the cluster's figures, and `GenpinNoController` fires on that.

**Test.** "the loss of every process pages" and "a leader that finds no record counts as none" in `deploy/monitoring/alerts_test.yml`, which fail with the earlier rules.

**Cost.** A cluster that is shut down on purpose pages for a day.
