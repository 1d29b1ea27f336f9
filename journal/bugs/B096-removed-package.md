# B96: a gateway loaded no tower once its package was removed

**Found by** a model reading the code, and one testing from field reports.

**How it showed.** The next publish waited until its timeout, with "its process was killed, perhaps for lack of memory".

**Cause.** A host is `/proc/self/exe` again, whose loader looked for some 50 libraries on the disk. Exit status 127 was read as a kill.

**Fix.** The gateway opens its libraries when it starts, and gives them to each host through `LD_PRELOAD=/proc/self/fd/N`. Those beside the
C library are left to the system's loader. An exit status is reported as such.

**Test.** `test_a_tower_gets_no_secret_and_needs_no_package` in `tests/test_tower_life_cycle.py`, which failed before.

**Cost.** About 50 descriptors in a gateway and in each of its tower's processes.

**What failed.** We weighed a small process, started with the gateway, that would fork all hosts. Once it was killed, no host could be
started again without the package.
