# B2551: the check for `fresh-gap` took one controller after another past its memory limit

**Found by** a model that checked a record of requests against the promises.

**How it showed.** After 8M additions, a run was staged whose `--position` was from before them. Each leader in turn passed the 512 MiB of the Kubernetes manifest.

**Cause.** `ItemGap` held each id in up to four hash sets, and `ListMissing` in a tree too. That took about 100 bytes for an id.

**Fix.** One sorted array holds each id once, with a byte of flags in place of the other sets. Catalogs are marked as they are read, and not collected. Passes over ranges of ids would have read the log's vectors once for each pass.

**Test.** `ALargeGapTakesAFewWordsForEachId`.

**Cost.** Each id of a catalog takes a binary search in place of a hash lookup. Memory still grows with the gap, by 9 bytes for an id and 8 more while they are listed.
