# B23: `takedown list > FILE` exited 0 on a full disk

**Found by** a model trying faults that users of other systems report.

**How it showed**. The copy lacked 4,539 of 10,000 ids, and ended in half an id. `status --json > /dev/full` exited 0 too.

**Cause**. No command looked at the state of standard output.

**Fix**. `std::cout` writes through one buffer that remembers its first error, and waits for a pipe that does not block. The program's exit closes the
descriptor, and turns any error into status 1. A standard stream that is closed at the start fails on use, so that no socket takes its number. The
commands' other reads and writes go through `File`, which checks them.

**Test**. `test_output_that_cannot_be_written_fails_the_command` failed before.

**Cost**. `takedown list | head` exits 1 without a message if the list is longer than the pipe. A `publish` that cannot print its id exits 1, and says
that its change stands.
