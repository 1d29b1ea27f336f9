# B229: a request on a stream takes a later one's time of arrival (open)

**Found by** a model testing the core under faults.

**How it showed.** A gateway was paused for 2.7 s, and then answered a request of that age. The answer was not stale,
since the pin is taken afterwards, and both clients drop it.

**Cause.** One read takes all that waits, and the kernel gives it the newest segment's time.

**Fix.** None yet. The kernel merges the segments, so the older time is gone. Dating all that waited from the start of a
stall would refuse live requests.

**Test.** `StampedSocket.BytesThatWaitedKeepTheirOwnTimeOfArrival`, which is expected to fail.

**Cost.** None yet.
