# B126: a store that overwrites stopped no controller

**Found by** a model testing the clients.

**How it showed**. The controller ran on, with a warning every 10 s, where the documents promise an error.

**Cause**. The refusal came from a write, whose errors a controller waits out. In a cluster that exists, a standby never wrote at all.

**Fix**. Every controller asks the store for its proof of create-only writes until it has one, and exits with status 1 if the server overwrites.

**Test**. `test_a_store_that_overwrites_stops_a_controller` failed before.

**Cost**. None.
