# B2321: the hold for `attributes` forgot a gateway that had restarted or lost etcd

**Found by** a model checking a record of requests.

**How it showed.** After a rolling restart of the gateways, an export without an attribute went live, and a rare caller who filtered on it was refused. A promotion did the same to the callers of a gateway without etcd.

**Cause.** Only each gateway remembered the last hour's use, and the hold read only the statuses that etcd listed.

**Fix.** The leader keeps each model's attributes in use in etcd, and probes the gateways that etcd has lost. When a gateway goes, what was in use stays so for an hour. Holds, promotions and `route set` all go by that.

**Tests.** `known_gateways_test.cc`, and `test_the_use_of_an_attribute_outlasts_its_gateways`, which fails without the fix.

**Cost.** Gateways do not say when the last use was, so after a restart a use can count for up to two hours. The leader writes about 60 bytes for each gateway whenever one comes or goes.

Each new unit test failed with the fix taken out.
