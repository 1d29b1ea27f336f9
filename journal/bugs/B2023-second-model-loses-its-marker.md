# B2023: a second model went back to an older generation

**Found by** a model reading the design.

**How it showed**. The store lost that model's newest marker. Later etcd was lost and the nodes restarted, and the generation before served.

**Cause**. Only the keeper of takedowns stored a lost marker again, and it knows only `default`.

**Fix**. `KeepMarker` takes any model, and the leader calls it for each. It also stores etcd's lineup again, if the store has lost or damaged that.

**Test**. `tests/test_lost_records.py`, and `Models.TheLeaderStoresALostOrDamagedLineupAgain`.

**Cost**. A listing for each model every 5 s.
