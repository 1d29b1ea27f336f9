# B1201: uploads that grew together kept the memory of their earlier steps

**Found by** CI. With 200 unfinished bodies of 4 MB, a gateway peaked at 532 and 558 MB, over its clients' budget of 512.

**Cause.** A body grows by half at each step, and frees its last buffer. When many grow together, those holes are too small for anybody's next step, and glibc keeps their pages.
We first suspected the recent changes to the gateway, but 20d366c peaked at 399 to 497 MB in six runs, and the new build at 415 to 460.

| Option | Verdict |
|---|---|
| Allocate the declared length at once, and touch it as it arrives | Not built. A slow body could get a block whose pages are all resident, and hold far more than it is charged. |
| Give back the pages of every outgrown buffer | Not built. A stream's ordinary batches would fault theirs in again each time. |
| **Give them back while uploads hold over a 16th of the budget** | Chosen. The peak was 341 to 366 MB in twelve runs. |

**Test.** `test_a_misbehaving_client_costs_the_others_nothing`, unchanged.
