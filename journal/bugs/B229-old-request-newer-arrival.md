# B229: a request on a stream took a later one's time of arrival, fixed in part (open)

**Found by** a model testing the core under faults.

**How it showed.** A gateway was paused for 2.7 s, and then answered a request of that age. The answer was not stale,
since the pin is taken afterwards, and both clients drop it.

**Cause.** One read takes all that waits, and the kernel gives it the newest segment's time.

**What failed.** Two writes were made to a socket that nobody read, 0.3 s apart or together, of 1, 600 and 20,000 bytes each. In both cases the first byte had the second write's time, under
`SO_TIMESTAMPNS` and `SO_TIMESTAMPING`, peeked or read alone, with and without quick acknowledgements. `TCP_INFO` gave the last arrival only.
We concluded that there was no fix, since any rule that refuses the old request also refuses the live one beside it. That overlooked that a refusal need not lose it.
Trusting the last message of a read does not work under TLS, where each record looks like the last.

**Fix.** The gateway notices when it has stood still for 0.12 s or more. What a stream gathered meanwhile has its deadline counted from the start of that. If this deadline has passed but the stamp's has not,
the refusal is `UNAVAILABLE`, and both clients send again what they still want.

**Test.** `test_a_paused_gateway_answers_nothing_on_a_stream_past_its_deadline` fails without the fix, and `Standstills.*` have the edges.
They replace `StampedSocket.BytesThatWaitedKeepTheirOwnTimeOfArrival`, an expected failure that asked of the kernel what it cannot do.

**Cost.** After a standstill longer than their deadline, live requests take a second trip. Shorter standstills can still make an answer late by their length.
Unary calls that share a connection are as before, since gRPC's own deadline ends them at the client.

**Still open.** `Standstills.AShortOneStillHidesARequestsAge` shows what remains, and is expected to fail.
