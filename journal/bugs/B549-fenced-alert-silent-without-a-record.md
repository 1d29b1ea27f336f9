# B549: `GenpinGatewayFenced` was silent while etcd had no record

**Found by** a model testing the operator's tools.

**How it showed**. A gateway started while the store was away and etcd was empty, and refused every request. Its metrics did not match the rule.

**Cause**. With no floor and etcd in reach, B134's rule took it for a new cluster's gateway.

**Fix**. It also fires if no leader exports the cluster's figures.

**Test**. "so does one that starts without the store while etcd has no record" in `deploy/monitoring/alerts_test.yml`, which failed before.

**Cost**. A new cluster's gateways page if they run for a minute before any controller does.
