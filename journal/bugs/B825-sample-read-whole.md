# B825: `publish` held all of its sample in memory

**Found by** a model publishing with a day's log.

**How it showed.** Three million requests took 4,781 MiB.

**Cause.** All were parsed and shuffled before 20,000 were kept.

**Fix.** Text is read in pieces, and Parquet in batches. Every request is still checked, and those with the lowest hashes of their line numbers are kept. The bytes of a pipe are still held whole.

**Test.** `DrawRequests.DrawsFromAllOfALongFileAndChecksEveryLine`.
