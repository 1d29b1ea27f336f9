# B124: S3 errors of unknown names were tried once, and SlowDown used up the retries of others

**Found by** a model testing the clients, and one reading the AWS SDK.

**How it showed**. One 503 named `SlowDownWrite` failed a publish. So did three `SlowDown`s followed by one 500. A proxy's 502 gave an error with no
cause.

**Cause**. The SDK decides by an error's name, and keeps one count for all of a request's retries.

**Fix**. The SDK makes no retries. `S3Retries` goes by the HTTP status as well, and counts throttling apart. An error without a name gives its status.

**Test**. `S3Store.RetriesByStatusWhateverTheErrorIsCalled` and `ThrottlingLeavesOtherErrorsTheirFourTries` failed before.

**Cost**. None.
