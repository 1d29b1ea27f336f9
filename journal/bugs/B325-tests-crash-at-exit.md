# B325: a test program could crash after its last test

**Found by** a run of CI.

**How it showed.** Once, `gateway_api_test` passed every test and then died of a segmentation fault, which fails the whole run.

**Cause.** One of gRPC's threads outlived `main`, and used OpenSSL while that freed its tables. `genpin` itself ends before the libraries' clean-up, but the
test programs did not.

**Fix.** They end the same way, after the sanitizers' last checks.

**Test.** `TestProgramDeathTest.EndsBeforeOpenSslIsTornDown`, which failed before. It shows that the clean-up no longer runs. The crash itself was too rare
to repeat.

**Cost.** The destructors of the libraries' globals are not run in tests.

**What failed.** A copy of `genpin`'s handler alone did nothing. There a library starts OpenSSL before `main`, while a test starts it later, and so its
clean-up came first.
