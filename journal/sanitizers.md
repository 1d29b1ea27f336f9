# Sanitizers beside prebuilt libraries

Only the fuzzers ran under ASan, in a CMake project of their own, and nothing ran under TSan. Tests and fuzzers now share one
ASan build, which saves compiling the project a fourth time: the ASan build took 47 minutes of CPU and the TSan build 38, on a busy machine.

Abseil, protobuf, gRPC and OpenSSL come prebuilt. Building them under each sanitizer would be exact, but would add them all to every
cold CI run. Living with them took three things.

- **Hashes.** Two tests died with "key not found" in a protobuf map, under both sanitizers. The cause was `-march=native`, there to
  instrument one instruction set alone: with SSE4.2, Abseil's headers hash with CRC32, and the prebuilt protobuf does not. The fuzzers
  had always been built so. Any file compiled with SSE4.2 that shares a hash table with other code has this fault.
- **`absl::Mutex`.** TSan cannot see the prebuilt lock, so each guarded field looks like a race. Suppressing those would hide the
  real ones. `cmake/sanitizers/thread.cc` stands in front of the library's functions and reports each lock and unlock. A correct
  four-thread program with `LockWhen`, `Await` and a `CondVar` gave 13 reports without it and none with it; with an unguarded
  write added, the race was still reported. It does not check the order of locks.
- **OpenSSL.** A TLS test leaked 6.6 kB in half its runs. These were the random generators of gRPC's threads, which outlive
  OpenSSL's clean-up at exit. Turning that clean-up off keeps real leaks of certificates and contexts visible, as a suppression would not.

We expected to keep TSan to tests without gRPC. With the mutex visible and calls from uninstrumented libraries ignored, a whole
cluster runs under it through two rollouts and a rollback.

Eigen's templates are not instrumented. With them, one file took 7 minutes to compile and another over 10.
The simulation's 10,000 seeds took 180 s under ASan, so it runs 200 there, and its fibers crash TSan.

TSan holds an asynchronous signal back until instrumented code runs, so a tower's endless loop was never stopped and its test hung. That build now installs
the handler of `SIGPROF` past TSan. Letting the signal kill the runner would need a further process for each, to say which run it was.

## Includes

Giving each module its own include path would let the compiler check dependencies, but needs a tree of links or deeper folders, and
fails with "file not found". A script that reads the `#include` lines names the dependency to add, and can also keep roles apart. It found
one undeclared dependency.
