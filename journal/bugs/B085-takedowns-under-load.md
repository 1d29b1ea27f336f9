# B85: takedowns overloaded a busy cluster, fixed in part (open)

**Found by** models measuring takedowns under load.

**How it showed.** With 45,000 popular items down, ten changes a second had up to 6% of requests refused, and removals left scans without masks. With 90% of 500,000
items down, an answer cost a gateway 310 µs, against 143.

**Cause.** A replica walked all its items for each version, and gave a walk up for the next, so its later shards could go without. It could use an older mask only if no id
had been removed since, and it learns of each version after the gateways. The gateway's sample scored every item that was taken down. A frame that was dropped went to every
other copy, with no budget.

**Fix.** A list knows its last 1,024 restored ids, and a gateway sends them to each replica in an inquiry, which earlier releases ignore. The replica takes them out of an
older mask. The result is a subset of the frame's list, and serves that list alone. A shard is walked with the list of that moment, and for small changes only every 2 s. A dropped
frame counts as a hedge at a copy that has lately dropped one. Once a quarter of the catalog is down, the sample has a mask too.

**Test.** `ScatterTest.FramesThatAreDroppedDoNotMultiplyTheLoad`, `ScanServiceTest.HidesWhatAnEarlierListTookDownButForWhatTheGatewayHasRestored` and
`AStreamOfSmallChangesIsNotWalkedOneByOne` fail without their fixes. `Takedowns.TheVersionsThatRestoredIdsReachAreSubsetsButForThose` checks random histories.
`SearchTest.TheSamplePassesOverMostOfACatalogThatIsTakenDown`. In single runs on a crowded machine, streams of additions and of removals had no refusal and no further round.
With 90% down, on six cores in place of eight, an answer cost the gateway 1.1 times as much. While a user's best 100 items were restored one by one, 8,800 answers each fitted one
list, also with a replica of 0.4.0 among the four.

**Cost.** For each version that restores an id, the frames' thread walks the hidden items once. At 300 requests/s, with B371's sums and the round's other changes, an answer took a replica
2,162 to 2,206 µs of CPU against 2,116 to 2,156, and a gateway 761 to 781 against 675 to 791 (three runs each, in turn).

**What remains.** Under the stream, 2 to 10% of answers took over 100 ms. In a later run on a crowded machine, where the median was 31 ms without the stream, 56% were refused with it.
With 90% down, at 70% of the peak on eight cores of that machine, an answer cost the gateways 1.7 times as much, and 2.7% missed their 50 ms. And 100 commands that start at once on the cluster's own two cores take those for about 6 s, partly in
the dynamic linker, and 13 to 20% of requests fail. With the commands on other cores, none does. That has no test of its own, since it would be one of speed.

**What failed.** Letting replicas use the mask of any list that a permit still covered gave wrong answers (B301), and was undone.

A lower priority helps only if it is set from outside. On two cores of a crowded machine, at 500 requests/s, 18% of requests failed in the burst, and none when each command was
started with `nice -n 10`; the last command then ended after 20 s, against 19. Lowering it in the program for all but the first one or eight commands, as early as `.preinit_array`,
left 12 to 15% failing: 44 to 65 ms of a start's 50 to 73 are spent before that, in loading 150 libraries. That was undone. What is left to try is a small program of its own for
the operator's commands. A test without a clock could only demand some such design, so there is none.
