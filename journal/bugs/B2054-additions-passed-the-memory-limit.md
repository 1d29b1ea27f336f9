# B2054: accepted additions took replicas past their memory limit, also at each restart

**Found by** two models, one testing the item log and one testing crashes and leaks.

**How it showed.** A replica of 256 MiB was given 230,000 items. It took 243 MiB at rest, 388 on the way, and as much at each restart.

**Cause.** Only the memory at rest was counted. A merge held up to 262,144 items several times, a reader held eight segments and 32,768 rows, and a relay kept 32 MiB and its copies.

**Fix.** All of those now go by the memory that is spare. A merge takes at most a quarter of it, copies its items once, and ends if a load needs the room.
A reader fetches fewer segments and builds smaller parts. A relay with under 96 MiB declines. Below 256 MiB, freed memory goes back to the kernel.

Two first versions still passed the limit while a staged run was given all of the serving run's items in bulk. A replica of 600 MiB took 695 with the node's figure of spare memory, which is 3 s old,
and 620 while a part was built only after a whole segment.

**Tests.** `test_all_that_is_accepted_fits_a_restart_and_an_export` and `NoMergeTakesMoreThanItIsAllowed`.

**Cost.** A replica that is short of memory scans more and smaller parts. While both generations are as full as is allowed, the buffers for reading come out of the room for requests.
