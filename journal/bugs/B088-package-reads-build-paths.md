# B88: the package read files under the paths of the machine that built it

**Found by** a model reviewing the project's dependencies.

**How it showed.** An `openssl.cnf` at the toolchain's path was read, and can load code. The SDK's credential clients
looked for authorities there.

**Cause.** conda writes its prefix into the libraries.

**Fix.** Packaging replaces the prefix by a path under `/dev/null`. Every HTTP client of the SDK gets the system's
authorities.

**Test.** `test_it_looks_for_nothing_under_the_toolchain` in `tests/test_package.py`, which failed before. Single
sign-on was not run.

**Cost.** None.

**What failed.** `OPENSSL_INIT_NO_LOAD_CONFIG` in a constructor of the program came too late: a library that Arrow
brings starts libcurl in its own.
