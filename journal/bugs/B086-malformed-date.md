# B86: a certificate with a malformed date counted as valid

**Found by** a model reviewing the project's dependencies.

**How it showed.** From reading, and then in the test.

**Cause.** `X509_cmp_current_time` returns 0 for an error, which passed both comparisons.

**Fix.** Both dates are checked for their form first.

**Test.** `TlsTest.AMalformedDateIsNotValid`, which failed before.

**Cost.** None.
