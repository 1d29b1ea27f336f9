# B330: large messages held up every round of a port's loop

**Found by** a model running `tests/test_greedy_clients.py` beside 32 busy loops on eight cores.

**How it showed.** In three cases with compressed messages of 4 MB, other clients' calls ran out of time.

**Cause.** The loop ran one round between two such messages. A call takes several rounds, and a new connection more, so
each waited for many messages and not for one.

**Fix.** A turn of over 5 ms is followed by a pause of the same length.

**Test.** `Turns.SeveralRoundsOfTheLoopPassBetweenLongTasks`.

**Cost.** Messages that take over 5 ms to parse get half of a thread at most.
