# B552: stray quotes swallow a row that has words beside its id (open)

**Found by** a model testing the operator's tools.

**How it showed**. Between two stray quotes, a row that began with `502 (urgent)` was dropped, with exit 0. Without the quotes it is refused.

**Cause**. A line inside a quoted cell counts as a row only if it has something like a bare id in the id's place.

**Fix**. None yet. The rule for lines above a header, `BeginsWithId`, knows this form.

**Test**. `ParseIdList.AStrayQuoteStillSwallowsARowWithWordsBesideItsId`, an expected failure.
