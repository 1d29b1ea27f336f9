# B2066: any client could flood a gateway's log

**Found by** a model testing limits and overload.

**How it showed.** 5,000 requests with a string that was not UTF-8 gave 5,000 lines.

**Cause.** Protobuf logs each such string as it parses.

**Fix.** A node's log takes one of protobuf's lines in 10 s, whichever port they come from.

**Test.** `test_bad_text_does_not_flood_the_log`.
