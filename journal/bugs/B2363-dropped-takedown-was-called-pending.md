# B2363: a takedown was dropped after its command had said that it stays pending

**Found by** a model checking its record of clients' requests.

**How it showed**. S3 denied the controllers one queued change. Its command failed, saying that the change would take effect once that was mended. Another takedown then dropped it.

**Cause**. The fix of B2074 refuses an unreadable change that holds up another, and left the command's words as they were.

**Fix**. The command says that such a change will be dropped, and must be repeated. It cannot stay: it would stop all later takedowns, or take effect after them and perhaps undo one.

**Test**. `TakedownTest.AChangeThatTheLeaderCannotReadIsNotCalledPending`, which fails without the fix.

**Cost**. None.

[B2460](B2460-pending-takedowns-were-dropped.md) has since kept short changes from being dropped.
