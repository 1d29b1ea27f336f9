# B2434: a handle like `may.99`, or one logged filter, stopped a pipeline

**Found by** a model testing the clients and input files.

**How it showed.** `index build` blamed the column's first line. `publish` called a valid line of its sample invalid JSON. Both files passed with 0.6.0.

**Cause.** Since B2049, one date in words made a column numeric. Since B2040, samples got the gateway's checks of filters, which `publish` does not use.

**Fix.** Half of the cells must be dates in words. A lone number among texts is named by its own line. Logged requests' filters are not judged.

**Test.** `test_ordinary_text_is_not_doubted`, which failed before, and `TakesALoggedFilterThatAGatewayRefuses`.

**Cost.** None.
