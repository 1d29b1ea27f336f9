# B2074: one unreadable queued change stopped all takedowns

**Found by** a model testing takedowns and regions.

**How it showed**. S3 denied the controllers one change. A later one was not in force after 90 s, and `status` named no cause.

**Cause**. The writer took every error but a loss for an outage, and only logged it.

**Fix**. A change that is denied, or has failed for 15 s, is refused in the entry of another that can be read. Alone it waits, as in an outage. `status` shows any failure of the writer that lasts 3 s.

**Test**. `LogTest.AChangeThatStaysUnreadableIsRefusedOnlyForTheSakeOfAnother` and `ABriefOutageRefusesNothing`.

**Cost**. None.
