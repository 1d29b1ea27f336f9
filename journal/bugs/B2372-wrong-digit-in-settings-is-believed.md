# B2372: a wrong digit in a backup's `cluster.json` is believed (open)

**Found by** a model testing the fixes to the store.

**How it showed**. `recover` found generation 0 and takedown list 0. After a publish, a taken-down video was served.

**Cause**. The file has no checksum, so markers and lists passed for another cluster's. The clean-up then overwrote the intact spare of B2368.

**Fix**. None yet, and none tried. A sealed spare could decide.

**Test**. `tests/known_bugs/test_open_restores.py`.

**Cost**. None.
