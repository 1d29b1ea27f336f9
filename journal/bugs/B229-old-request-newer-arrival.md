# B229: a request on a stream takes a later one's time of arrival (open)

**Found by** a model testing the core under faults.

**How it showed.** A gateway was paused for 2.7 s, and then answered a request of that age. The answer was not stale,
since the pin is taken afterwards, and both clients drop it.

**Cause.** One read takes all that waits, and the kernel gives it the newest segment's time.

**Fix.** None is possible without refusing live requests. Two writes were made to a socket that nobody read, 0.3 s apart
or together, of 1, 600 and 20,000 bytes each. In both cases the first byte had the second write's time, under
`SO_TIMESTAMPNS` and `SO_TIMESTAMPING`, peeked or read alone, with and without quick acknowledgements. `TCP_INFO` gave the
last arrival only. So a gateway that wakes cannot tell an old request from a new one in the same buffer, and any rule that
refuses the first also refuses the second. That would trade a current answer that its client drops for a lost one.

**Test.** `StampedSocket.BytesThatWaitedKeepTheirOwnTimeOfArrival`, which is expected to fail.

**Cost.** None yet.
