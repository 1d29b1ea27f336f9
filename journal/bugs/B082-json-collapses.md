# B82: JSON collapsed under overload

**Found by** a model reading the project's records.

**How it showed.** At 1.5 times its peak, JSON kept 21% of that peak. Unary calls kept 14% at ten times theirs, with a
median refusal of 51 ms. The gateways counted twice the answers that clients got.

**Cause.** Every request was parsed, in order of arrival, before anything could refuse it. The queue stayed in the
sockets, where nothing took it for overload. One connection was accepted for each turn of a busy loop. The C++ client
began every unary call at once, and HTTP/2 sends all headers before any data.

**Fix.** `CandidateSource::Screen` is asked before parsing. It refuses what is too late, what the window would refuse,
and what has waited 5 ms while the port's thread is behind (`Door`). Up to 64 connections are accepted at once. The
client keeps its backlog itself, newest first. An answer is counted by the port that sends it, or else as refused.

**Test.** `Door.*`, `Intakes.OverloadCostsItsSenderAndIsKnownBeforeParsing`,
`JsonCall.ABodyThatTheSourceScreensOutIsRefusedUnparsed`, `Grpc.AUnaryCallIsScreenedBeforeItIsParsed` and
`Grpc.AnAnswerCountsOnlyIfItsClientIsStillThere`, and `ClientTest.TheNewestLeaveFirstAndALaterOneOvertakesTheBacklog`.
Each was seen to fail with its part of the fix undone, but for the two of `Door` that guard against refusing too much. They test the parts, and not the lines of
`Pipeline::Screen` that join them. `test_a_body_that_has_waited_too_long_is_refused_unparsed` asks a real gateway for 504, and fails without the screening.

**Result.** JSON keeps 102% of its peak at 1.5 times that, and unary calls 114% at ten times theirs, with a median refusal
of 1.6 ms. The gateways count 1% more answers than clients get in time.

**Cost.** None that three alternating runs on a crowded machine could show. A gateway's microseconds for a request, before
and after, were 43-59 and 49-51 on streams, 46-83 and 50-65 for unary calls, and 231-290 and 262-298 for JSON. A JSON refusal that comes before parsing has no `tag`.

**What failed.** Giving senders shares of all that the thread parsed: every new connection was then within its share.
Refusing small messages beside huge ones, which saves nothing. Judging only by the kernel's stamps, which miss a backlog in the sender. With 0.4.0's client, ten times the peak still
keeps only a quarter to a half, since that client collapses by itself.
