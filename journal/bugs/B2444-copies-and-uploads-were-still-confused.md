# B2444: copies and second uploads were still taken for each other

**Found by** a model testing the fixes to publishing and the clients.

**How it showed.** A video that was uploaded twice before a model existed was dropped unheld. And a copy into a canary that retreated held a sound refresh.

**Cause.** The fix of B2420 counted exactly the runs in the model's past.

**Fix.** A repeat is an upload if that run had the id already, or has been one of the model's recent floors.

**Test.** `ARepeatInAnyRunIsAnUploadButACanarysCopyIsNot`, which failed before.

**Cost.** None.
