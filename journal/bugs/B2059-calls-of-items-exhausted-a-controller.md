# B2059: eight legal calls of `Items` exhausted a controller

**Found by** a model testing crashes and leaks.

**How it showed.** Eight `SetAttributes` of 4 MB, which cleared six attributes, took a controller past its 512 MiB within 2 s.

**Cause.** An empty value is 2 bytes on the wire and about 100 as a message, and six threads parsed at once. Waiting calls could besides hold 256 MiB.

**Fix.** Columns are read from the wire one value at a time. A bound on the parsed size would have refused these calls, which are legal. Waiting calls may hold 96 MiB.

**Test.** `test_calls_of_empty_values_take_little_memory`.

**Cost.** Each column is walked twice, first for its type. Fewer large calls can wait.
