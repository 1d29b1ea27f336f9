# B94: a stopped spare tower process blocked every rollout, and SIGTERM

**Found by** three models, testing under stress, the request path and the record of requests.

**How it showed.** After SIGSTOP to a gateway's children it served on, but loaded nothing more, named no cause, and did not end on SIGTERM.

**Cause.** Only the wait for a run's reply resumed a stopped child, and no wait had an end.

**Fix.** Every wait of the parent goes through one `poll` loop in `Pipe`, which resumes the host and asks a patience: 20 s for a run, 5 s
for an unload, and 60 s without any CPU for a load. Then the host is killed. Ticks are counted, not timed, so a pause of the gateway itself
loses no tower.

**Test.** `test_stopped_processes_hold_no_request_no_rollout_and_no_shutdown` in `tests/test_tower_life_cycle.py`, which failed before.

**Cost.** None.
