# B82: JSON collapses under overload (open)

**Found by** a model reading the project's records.

**How it showed.** At 1.5 times its peak, JSON answers next to nothing in time. Unary calls keep a quarter at ten times
theirs, and the gateway counts answers that nobody gets.

**Cause.** Every request is parsed, in order of arrival, before anything can refuse it.

**Fix.** None yet.

**Test.** `JsonCall.ABodyThatHasWaitedTooLongIsRefusedUnparsed`, which is expected to fail.

**Cost.** None yet.
