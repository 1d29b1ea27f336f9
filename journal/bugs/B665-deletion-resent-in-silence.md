# B665: a deletion that libcurl sent again in silence took a file that was published again

**Found by** a model testing the operator's tools.

**How it showed**. A proxy closed the controller's kept connection while a clean-up's DELETE was on its way. The clean-up counted it as settled. The export was published
again with no spare, and then the first DELETE arrived. The serving generation lacked a shard for good.

**Cause**. [B540](B540-first-try-of-a-deletion-arrives-late.md)'s fix counts the tries that the SDK reports. Below it, libcurl sends a request again if a kept connection closes without a reply.

**Fix**. The transport stops libcurl's second send of a DELETE. That try fails, the store tries again itself, and the clean-up leaves its notice.

**Test**. `S3Store.NorIfAKeptConnectionWasClosedOnIt` failed before. `ADeletionThatWasRedirectedIsSettled` guards the fix.

**Cost**. That of B540, also when a server closes an idle connection just as a deletion goes out.

**What failed**. The first version took a redirect for a second send, and so could not delete on a server that redirects. A new connection for each deletion would
also do, at a handshake for each object.
