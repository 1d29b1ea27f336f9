# B2007: a write that its caller had given up undid a later, confirmed one

**Found by** two models, one testing the item log and one testing the clients.

**How it showed.** A writer set a rating to 6 while its controller was paused, repeated the call on another, and then set it to 18. The first controller woke and appended the 6.
A late `AddItems` could likewise bring back an id that a refresh had dropped.

**Cause.** The log orders a change when it is queued. Its rule that a change never follows a later one held for the controller, which is the log's client, and not for the caller.

**Fix.** Each batch names a position that the log had while its caller still waited. The leader refuses it if the stream has touched the same id and attribute since, or may have.
The controller reads the position and then sends the caller an HTTP/2 ping. A caller that has given up sent its reset first, so the call is gone before the echo comes.
That protects every caller, however late its bytes arrive. An overtaken call starts again by itself. A proxy answers pings in the caller's place, so a request may also bring its own position, as the Python writer's do.
A model testing this fix found that a distant job which set 4,000 values was overtaken for ever by single writes. Those now yield to the largest overtaken change, for a few seconds at most.

| Option, not built | Why not |
|---|---|
| Look at the deadline | The pause can come after the look, and a delay in the network does not show. |
| Apply each call's identity once | It misses a call that timed out and was never repeated. |
| Confirm an overtaken batch, and drop its values | The call with the highest position would no longer be the one that stands. |

**Tests.** `tests/test_abandoned_writes.py` and `recent_writes_test.cc`.

**Cost.** A write takes one more read of etcd and a round trip to its caller. The leader keeps up to 32 MB of recent ids.
Appending no longer waits behind fences, or callers that race for one value would each wait out the others'. A controller appends changes of attributes at most once a second.
