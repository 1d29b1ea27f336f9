# B138: the systemd unit could not write a directory store

**Found by** a model reviewing the project's dependencies.

**How it showed.** From reading: `ProtectSystem=strict` leaves only the state directory writable.

**Cause.** The unit had no `ReadWritePaths=`.

**Fix.** `/srv/genpin` is writable, and the guide names it. The unit also gains `OOMPolicy=continue`, so that a tower's
process that is killed for memory does not end the gateway.

**Test.** `test_the_systemd_unit_may_write_the_directory_store_that_the_guide_names` in `tests/test_deploy.py`, which
failed before. The unit was not run under systemd.

**Cost.** None.
