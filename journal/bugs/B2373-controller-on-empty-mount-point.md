# B2373: a controller that starts before its store is mounted fails writes with `DATA_LOSS`, and says that it is ready

**Found by** a model testing the fixes to the store.

**How it showed**. A Writer that had its address first failed every addition.

**Cause**. The fix of B2367 covers only a process that has seen the store. The items service takes an absent manifest for a lost one.

**Fix**. The items service checks its store before it reads the manifests, and answers `UNAVAILABLE` if that is empty, another cluster's or behind. `/readyz` fails while the store holds no cluster.
An outage of the store still leaves controllers ready, since their status page is needed then.

**Test**. `test_a_controller_on_an_empty_mount_point_sends_writers_elsewhere`, which failed before.

**Cost**. Two more reads of the store in ten seconds of writes. A controller that starts on a silent store is ready 5 s later.
