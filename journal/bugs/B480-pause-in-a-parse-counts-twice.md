# B480: after a pause, a gateway takes no large request for as long again

**Found by** a model testing the fixes to serving and the controller.

**How it showed.** A gateway was stopped for 8 s while it parsed a JSON body of 900 kB. It then answered small requests at once. A large one waited 8 s more, whatever its
deadline, and got `DEADLINE_EXCEEDED`.

**Cause.** `Turns::Run` follows a long task with a pause of the same length. That is wall time, and has no bound. Every input of over 256 KiB on that thread waits for it,
and by the code so does every compressed gRPC message.

**Fix.** The pause lasts at most 100 ms.

**Test.** `Turns.AProcessThatStoodStillInATaskDoesNotPauseAsLongAgain`, which failed before.

**Cost.** None.
