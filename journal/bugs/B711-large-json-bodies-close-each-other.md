# B711: large JSON bodies that arrived together were all lost

**Found by** a model testing overload through JSON.

**How it showed.** 32 clients sent bodies of 3.8 MB, one after another, to a gateway of 256 MiB. In 3 s it answered 7 and reset 573 connections. It answered 33 for two clients.

**Cause.** All bodies were read side by side, and passed half of the budget before any was whole. The budget then closed the oldest, which were the nearest to their end.

**Fix.** `Uploads` counts the declared lengths of the large bodies under way. One that would take them over a third of the budget waits for a quarter of a second, and then gets 429. A claim counts for
one second, and each address may always have one, so stalled uploads keep nobody out. [B740](B740-stalled-uploads-keep-others-out.md) and [B742](B742-slow-uploads-that-fit-are-refused.md) amend this.

**Test.** `Http.LargeBodiesThatWouldPassTheBudgetTogetherAreRefusedAtTheirHeaders`, which fails without the fix, and `Uploads.OnlyAMachinesOwnRecentBodiesKeepItOut`.

| Single runs of 3 s | Answered, before | After | Connections lost, before | After |
|---|---|---|---|---|
| 1 MB, 32 clients | 131 | 129 | 10 | 6 |
| 1 MB, 128 clients | 15 | 123 | 1,609 | 0 |
| 3.8 MB, 32 clients | 7 | 34 | 573 | 18 |
| 3.8 MB, 128 clients | 5 | 22 | 1,646 | 3 |
| 60,000 short strings, 32 clients | 14 | 31 | 627 | 97 |

**Cost.** A lock for each body of over 64 KiB. Chunked bodies declare no length and are read as before. gRPC has the same fault ([B712](B712-large-grpc-messages-close-each-other.md)).

**What failed.** Refusing at once. A refused body must still be read, and those took the thread: of bodies of 1 MB from 32 clients, 18 were answered.
