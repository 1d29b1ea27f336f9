# B91: the manifests and the package shipped etcd 3.4

**Found by** a model reviewing the project's dependencies.

**How it showed.** That release is past its end of life.

**Cause.** conda-forge's newest build is 3.4.16, and the manifests took etcd from genpin's image.

**Fix.** The manifests name the etcd project's own 3.6.16. The package keeps 3.4.16 for local clusters, which listen on
loopback only.

**Test.** `test_the_manifests_name_a_supported_etcd` in `tests/test_deploy.py`, which fails on the manifests of 0.4.0. 3.6 itself was not run. `test_the_package_has_a_supported_etcd` is expected to fail.

**Cost.** A running etcd must pass through 3.5.

**What failed.** Neither conda-forge nor Debian 12 (3.4.23) has a current build, so the package cannot have one. A later search of conda-forge still ended at 3.4.16.
