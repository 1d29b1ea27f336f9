# B712: large gRPC messages that arrive together are nearly all lost (open)

**Found by** a model looking for twins of [B711](B711-large-json-bodies-close-each-other.md).

**How it showed.** 32 clients sent unary calls of 3.8 MB, one after another, to a gateway of 256 MiB. In 3 s it answered 9, and 608 ended with `UNAVAILABLE`. It answered 637 for two clients.
With calls of 1 MB it answered 1,312 for 32 clients, and 70 for 128.

**Cause.** As in B711.

**Fix.** None. A stream's window is 4 MiB, so the gateway cannot make a message wait except by not reading its connection, which holds up the other calls on it. Refusing the message would end a whole stream.

**Test.** `test_large_grpc_messages_that_arrive_together_keep_their_connections` is expected to fail.

**Cost.** None.

**What failed.** Nothing was tried.
