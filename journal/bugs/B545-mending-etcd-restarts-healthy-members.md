# B545: the runbook's repair of an etcd member took the healthy ones away on Kubernetes

**Found by** a model testing the operator's tools.

**How it showed**. With member 0 broken, applying the flag as the runbook said made the StatefulSet's controller delete members 2 and 1 in turn, which left one of three.
And with the flag left in, a later new etcd cluster could not start.

**Cause**. `etcd.yaml` had the default rolling update, and the runbook did not take the flag out again.

**Fix**. Members are replaced only when their pods are deleted, as replicas are. The runbook has a step that takes the flag out.

**Test**. `test_applying_the_manifests_takes_no_etcd_member_away` reads the manifest, and fails on that of 0.4.0, and on the present one with its `updateStrategy` line taken out. The fix was not tried on Kubernetes.

**Cost**. To change etcd's image or flags, delete its pods one at a time.
