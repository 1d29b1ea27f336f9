# B134: `GenpinGatewayFenced` was silent for a gateway that had just started

**Found by** a model testing the operator's tools.

**How it showed.** A gateway restarted while etcd and the store were away, and refused every request. The alert did not fire.

**Cause.** The rule wanted a floor above 0, to keep a new cluster quiet. Such a gateway has heard of none.

**Fix.** It also fires with no floor, if the gateway cannot reach etcd.

**Test.** "a gateway that starts without etcd and the store pages" in `deploy/monitoring/alerts_test.yml`, which failed before.

**Cost.** None.
