# B280: no tower ran under ulimit -v

**Found by** a model reading the project's records.

**How it showed.** A gateway or `publish` with under 33 GiB of addresses refused every tower.

**Cause.** Each runner reserved 16 GiB on each side of its tensors, so that a stray index hits nothing.

**Fix.** The tensors are placed 64 GiB above the heap, where nothing else is mapped. So the addresses around them need no reserving.

**Test.** `test_a_limit_on_addresses_stops_no_tower` in `tests/test_tower_processes.py`, which failed before.

**Cost.** None.
