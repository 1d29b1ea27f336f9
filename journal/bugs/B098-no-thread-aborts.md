# B98: a node aborted when it could not start a thread

**Found by** a model testing under stress.

**How it showed.** At a limit on tasks, a serving gateway and replica died with `std::system_error`.

**Cause.** Loads, store requests, the roster's reading and parallel loops each started threads, and nothing caught.

**Fix.** Each does its work on the calling thread if it gets no other.

**Test.** `Threads.WorkIsDoneEvenIfNoThreadCanStart`, which failed before.

**Cost.** Such a load runs at the priority of serving.
