# B95: a rollback waited for the whole load of the tower that it withdrew

**Found by** a model reading the code.

**How it showed.** A rollback took 47 s in place of 13.

**Cause.** The keeper's only thread blocked until the host answered, and urgent loads could not be cancelled at all.

**Fix.** The wait for a load asks whether it is still wanted, and kills the host if not. Urgent loads, of towers and shards, now also end
when their generation is withdrawn or the node stops.

**Test.** `test_the_load_of_a_withdrawn_tower_ends` in `tests/test_tower_life_cycle.py`, which failed before.

**Cost.** A tower that becomes urgent while it loads starts again, at ordinary priority.
