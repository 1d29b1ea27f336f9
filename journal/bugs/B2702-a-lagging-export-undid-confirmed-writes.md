# B2702: the documented pipeline undid confirmed changes and dropped uploads

**Found by** a model that used the system as a new user would, with a warehouse as the source of its exports.

**How it showed.** The job asked for the log's position when it began, as the manual said, and then read a table whose snapshot was older. `publish` succeeded. It dropped 26 uploads, and a video that had been rated 18 passed the filter for minors again.

**Cause.** Replicas ignore the log up to a generation's position, and nothing compared a position that named its cluster with the export. No command could give the position of an earlier time.

**Fix.** The hold `lost-writes`, and `index build --as-of`. [Lagging exports](../lagging-exports.md) has the design, the options and the costs.

**Test.** `AConfirmedWriteOutlastsAnExportThatNeverSawIt`, `lost_writes_test.cc`, `as_of_test.cc` and `tests/test_lagging_exports.py`.

**Cost.** An export that drops an upload on purpose before any export has had it now needs a takedown or an `accept`. So does one that replaces a change which no export has had.
