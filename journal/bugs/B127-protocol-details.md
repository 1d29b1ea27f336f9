# B127: three details of the protocols were not as documented

**Found by** a model testing the clients.

**How it showed.** gRPC-Web got 200 and not 415. A body over 4 MiB got plain text and not a `Refusal`. A busy gateway's
notice of stopping could shrink to 10 ms. A reply to HTTP/1.0 did not say that the connection stays open.

**Cause.** The content type was matched by its prefix. The HTTP server worded its own errors. The notice was counted
from the start of the drain.

**Fix.** The type is matched whole. A gateway words the server's errors as refusals. Each connection counts from its own
notice. Every reply says whether the connection stays.

**Test.** `Server.GivesOtherContentAnHttpError`, `Server.GivesItsWholeNoticeOfStoppingEvenIfItWasBusy` and
`test_a_body_over_the_limit_gets_a_refusal` in `tests/test_api.py`, which failed before.

**Cost.** An oversized body or header gets 400, as the API page says, where it got 413 or 431.
