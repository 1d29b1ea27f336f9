# B2572: listing a large gap took one leader after another past its memory limit

**Found by** a model that checked a record of requests against the promises.

**How it showed.** With 8M additions and a run staged from before them, the leader needed up to 400 MiB. `fill_gaps` took it past the 512 MiB of the Kubernetes manifest.

**Cause.** Most of that was free. glibc raises its thresholds with the largest block that is freed, and each thread's heap then keeps its own peak. The hold also listed all ids four times a second, only to count them, and the reply grew by doubling.

**Fix.** A controller maps blocks of 1 MiB or more by themselves, so they go back to the kernel. The hold only counts, and the reply is allocated once.
The counting and the reply alone were not enough: the script still saw 521 MiB. With all three it sees at most 271 MiB.

**Test.** `test_a_leader_keeps_little_more_of_a_large_gap_than_its_ids`. After 1M additions the leader keeps 34 MiB, and 287 MiB without the allocator's settings.

**Cost.** A controller faults its large blocks in anew each time. A model testing this saw a listing of 250,000 ids take 1.8 times as long and 2.1 times the CPU, and large additions 1.4 to 1.6 times the CPU in the same time (two runs each).
As B2551 says, memory still grows with the gap: here by about 30 bytes for an id during a listing, so one of about 15M ids would reach that limit. That stays open with [B2061](B2061-changes-of-departed-items-pile-up.md).
