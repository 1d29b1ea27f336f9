# B2373: a controller that starts before its store is mounted fails writes with `DATA_LOSS`, and says that it is ready (open)

**Found by** a model testing the fixes to the store.

**How it showed**. A Writer that had its address first failed every addition.

**Cause**. The fix of B2367 covers only a process that has seen the store. The items service takes an absent manifest for a lost one.

**Fix**. None yet, and none tried. It should answer `UNAVAILABLE` while it cannot use the store.

**Test**. `tests/known_bugs/test_open_restores.py`.

**Cost**. None.
