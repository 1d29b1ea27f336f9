# B84: requests with a large `count` starve at half load (open)

**Found by** a model reading the project's records.

**How it showed.** At half of the peak, few requests for 768 items or more were answered in 50 ms.

**Cause.** Costly scans ran only while no ordinary one was due. 0.4.0 gave them a small share of the scan, which may
have mended it.

**Fix.** None yet. The case needs quiet cores, and has not been run again.

**Test.** None of its own yet. B80's shows the gateway's side of costly work.

**Cost.** None yet.
