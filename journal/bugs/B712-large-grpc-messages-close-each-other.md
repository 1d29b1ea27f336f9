# B712: large gRPC messages that arrive together were nearly all lost

**Found by** a model looking for twins of [B711](B711-large-json-bodies-close-each-other.md).

**How it showed.** 32 clients sent unary calls of 3.8 MB, one after another, to a gateway of 256 MiB. In 3 s it answered 9, and 608 ended with `UNAVAILABLE`. It answered 637 for two clients.
With calls of 1 MB it answered 1,312 for 32 clients, and 70 for 128.

**Cause.** As in B711.

**Fix.** A message of over 256 KiB asks `Uploads` for a place, and its connection is not read until it has one, since a stream's window of 4 MiB holds nothing back. A connection asks for one at a time.
After 3 s it is read without a place, and never refused for lack of one, so stalled senders keep nobody out.

| Single runs of 3 s, on shared cores | Parsed, before | After | Connections closed, before | After |
|---|---|---|---|---|
| 3.8 MB, 2 clients | 216 | 255 | 0 | 0 |
| 3.8 MB, 32 clients | 6 | 332 | 489 | 1 |
| 3.8 MB, 128 clients | 7 | 243 | 1,022 | 19 |
| 1 MB, 32 clients | 2,655 | 2,050 | 25 | 0 |
| 1 MB, 128 clients | 68 | 2,044 | 1,465 | 1 |

**Test.** `test_large_grpc_messages_that_arrive_together_keep_their_connections` fails without the fix. Its 16 senders do not wait for one another.
The tests of stalled senders took a gateway that makes them wait for one that has finished, and now let those 3 s pass before they judge.

**What remains.** Messages that need more than those 3 s still pass the budget together. `test_large_grpc_messages_that_take_seconds_to_arrive_keep_their_connections` was expected to fail.

**Cost.** The other calls on a waiting connection wait too. That happens only while large messages declare over a third of the budget. In two of the runs above, half of the calls were refused as overload.

**What failed.** With a wait of 1 s, 128 clients with 3.8 MB still had 335 connections closed.

**Fixed in 0.6.0.** Memory is now [reserved in steps](../uploads.md), and a message that gets none is refused alone. `test_large_grpc_messages_that_take_seconds_to_arrive_keep_their_connections` passes.
