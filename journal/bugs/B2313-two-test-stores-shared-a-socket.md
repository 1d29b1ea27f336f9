# B2313: the S3 stores of two tests could share a socket

**Found by** a model running tests side by side.

**How it showed.** Two clusters with `--store s3`, one in a network namespace of its own, failed to start at the same moment. One's volume server had reached a master before its own was listening. Forty further starts in one network all passed.

**Cause.** SeaweedFS names Unix sockets in `/tmp` by its ports, and clusters in different networks can draw the same ports. We inferred this from one of the two logs.

**Fix.** The one isolated test that has such a store gets a `/tmp` of its own. The product is unchanged.

**Test.** None: it takes one draw in about 170.
