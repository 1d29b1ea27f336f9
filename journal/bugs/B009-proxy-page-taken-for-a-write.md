# B9: a proxy's page with status 200 counted as a stored write

**Found by** a model testing the clients, and one reading the S3 client against the API's reference.

**How it showed**. A proxy answered the write of a claim with a maintenance page and status 200. Two publishes then got one generation id. A
completion of an upload that ended with 200 and no result counted too.

**Cause**. `S3Store` took any status of 2xx for success.

**Fix**. A write counts only if the reply's `ETag` is the content's MD5. Encrypted buckets give another, and a static page has one too, so any other
`ETag` must match a `HEAD` of the object, with its length. The start of an upload needs an id, and a part and a completion an `ETag`. An unconfirmed
write is tried again. A completion that finds its upload gone, as after a lost reply, reads the object back.

A claim is also read back, whatever its write was answered, and counts only if it has the writer's own bytes and token. Staging no longer takes
another's entry of the history for its own (`Catalog.AClaimCountsOnlyIfItIsThere`, `AWriterKnowsItsOwnObjectAfterALostReply`).

**Test**. `S3Store.AProxysPageIsNotAStoredWrite`, `AnEmptyCompletionIsNotAStoredUpload` and `AnUploadWhoseCompletionLostItsReplyIsReadBack` failed
before. The scripted server now gives an `ETag`, as every S3 server does.

**Cost**. One more request for each small write to a bucket that is encrypted with KMS.
