# B532: an S3 error that came under status 200 was tried once

**Found by** a model testing the clients, as a twin of B124.

**How it showed**. A publish failed when one `CompleteMultipartUpload` was answered with 200 and an error of the server's own name. So it did on a 409 `OperationAborted`,
while an earlier try was still completing.

**Cause**. `S3Retries` went by status and name, and knew neither.

**Fix**. Both get the usual four tries.

**Test**. `S3Store.RetriesACompletionThatFailsAfterItsStatusOrMeetsItsOwnFirstTry` failed before.

**Cost**. None. The tries take under a second, so a completion that conflicts for longer still fails the publish.

**What failed**. Testing for status 200: the SDK drops it, and the error's name too.
