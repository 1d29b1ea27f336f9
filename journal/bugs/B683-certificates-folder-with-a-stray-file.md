# B683: `cluster up --tls` ended in etcd's stack trace if `certs/` held only a stray file

**Found by** a model testing the fixes, as a lead.

**How it showed**. With only a `.gitkeep` in `certs/`, etcd exited for lack of `node/cert.pem`.

**Cause**. Any folder that was not empty was taken for the user's own set.

**Fix**. One without `node/` is refused before anything starts, and the error says what to do.

**Test**. `test_up_says_what_a_folder_of_certificates_lacks` failed before.

**Cost**. None.
