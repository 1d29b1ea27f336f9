# B823: S3 ignored `~/.aws/config` and proxies

**Found by** a model comparing the store with boto3.

**Cause**. The SDK's `ProfileConfigFileAWSCredentialsProvider` reads only `~/.aws/credentials`, and the SDK clears libcurl's proxy unless it is told otherwise.

**Fix**. With `endpoint=`, `credential_process` and the config file's keys follow the credentials file. Requests to the store follow the environment's proxy, except to loopback,
which would break a local server. Requests for an instance's or a container's role do not, since a proxy would answer with its own.

**Test**. `tests/test_s3_settings.py`.

**Cost**. A node whose environment names a proxy now uses it, unless `no_proxy` lists the store.
