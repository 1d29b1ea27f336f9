# B2029: a gateway of 0.5.0 was not locked out, and served past the lease

**Found by** two models, testing takedowns and the operator's tools.

**How it showed**. It was started after the upgrade had ended. It answered every request after the lease's end, and `status` did not list it.

**Cause**. The lock-out was only the format of etcd's record. The gateway took its permits and the replicas' addresses from the store, and replicas answered its frames.

**Fix**. Once the upgrade has ended, replicas no longer say that they speak those frames, so it finds none. They also refuse them while the list has a lease or a fence of attributes.

**Test**. `ScanServiceTest.AGatewayThatWouldIgnoreTheLeaseGetsNothing`.

**Cost**. One comparison for each frame.

**What failed**. A new format for versions with a lease would have stopped 0.6.0 as well.
