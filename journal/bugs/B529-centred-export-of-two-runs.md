# B529: an export of two runs passes if all its vectors were then centred or scaled (open)

**Found by** a model testing the clients and connectors.

**How it showed**. An item job died at 60%, and the export subtracted the table's mean. The old 40%, with 38% of the newest views, went live. Scaling by 1.01 also passed.

**Cause**. The check of [B30](B030-item-job-stops-part-way.md) looks for equal rows, so a common shift or factor counts as training.

No fix was tried, for lack of time. One could fit the shift and the factor, but weight decay scales untouched rows alike in sound training, so its limits need figures from real models.

**Test**. `test_an_export_of_two_runs_is_refused_though_it_was_centred`, an expected failure.
