# B2464: refreshes of its catalog reset a good model's time of service

**Found by** a model reading the code.

**How it showed**. A run served for over an hour, with a refresh every seven minutes. Four runs of 17 minutes each then pushed it out of the store.

**Cause**. The fix of B241 counted the time of each generation alone.

**Fix**. The clean-up also keeps the last generation whose run had served for each of those times in all. Counting only by run was turned down: a brief, bad refresh would take the place of the catalog that had proved itself.

**Test**. `Sweep.RefreshesDoNotInterruptARunsService`.

**Cost**. Room for up to three more generations, and one more empty object for each that served under ten minutes.
