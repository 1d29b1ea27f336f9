# B86: a tower's process inherited the S3 keys

**Found by** a model reading the project's records.

**How it showed.** The keys were in `/proc/PID/environ` of every process that runs requests through ONNX Runtime.

**Cause.** The host was started with the gateway's whole environment.

**Fix.** It gets only the variables that tune the C library and the sanitizers.

**Test.** `test_a_tower_gets_no_secret_and_needs_no_package` in `tests/test_tower_life_cycle.py`. With the whole environment passed on again, it fails
on the key in all three of the tower's processes.

**Cost.** None. The processes still have the gateway's user, so this is no sandbox.
