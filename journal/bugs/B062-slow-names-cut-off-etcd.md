# B62: slow names cut nodes off from etcd and S3

**Found by** a model testing the clients.

**How it showed.** After etcd's leader was lost together with a name server, no node reached the other members.

**Cause.** As for B60 and B61. libcurl also counted its look-up against 2 s to connect.

**Fix.** etcd's members are looked up when a process starts, and dialled through the same cache. libcurl is handed the
cached addresses.

**Test.** `tests/test_silent_names.py`, which failed before.

**Cost.** After a store's address has changed, one try may go to the old one.
