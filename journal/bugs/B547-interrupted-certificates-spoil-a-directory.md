# B547: an interrupted `cluster up --tls` spoiled its directory

**Found by** a model testing the operator's tools.

**How it showed**. After Ctrl-C while it made the certificates, or with an empty `DIR/certs`, every later `up` failed in etcd.

**Cause**. A half-made set was taken for the user's own.

**Fix**. The set is made beside its place and renamed, and an empty folder counts as none.

**Test**. `test_up_makes_certificates_that_were_left_unmade` failed before.

**Cost**. None.

**What failed**. An `up` that is refused for another cluster's `--store` also binds its directory to that store. That stays, since the recovery that the refusal
advises needs the directory. It now says to use another `--dir` for another store.
