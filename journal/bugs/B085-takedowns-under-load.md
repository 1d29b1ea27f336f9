# B85: takedowns overloaded a busy cluster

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

**A second fix.** With the masks in place, 17 to 30% of requests were still refused under the stream (three runs). It took 0.7 of the cluster's two cores: 0.5 in etcd, and the rest in heartbeats, each of which
walked all of its node's pages to report its memory. A node now does that once a second at most, and a waiting command reads five keys at each look, not ten. The stream then took 0.45 cores, nearly all in etcd.
`RecentMemory.WalksThePagesOnlyOnceASecond` and `TakedownTest.AWaitingCommandReadsOnlyWhatTellsWhoHasItsVersion` fail without these. `genpin_memory_bytes` may be a second older.

All runs had cores of their own in a busy machine. The requests alone take most of the two cores once the popular items are down, so the stream still filled them. In three runs, 0, 1.5 and 0% timed out,
and 0, 23 and 10% took over 100 ms. A shorter fourth had no refusal. None was refused as overload. On c38bc63, 1.1% timed out and 29% took over 100 ms.

**A third fix.** With [one writer](../one-writer.md#what-it-costs), the stream makes one version a second, and takes 0.2 cores in etcd. `TakedownTest.AStreamMakesAVersionASecond` covers that.
In three runs in turn with 0.5.0, p99 was 44, 30 and 27 ms against 78, 35 and 59, and 1.4, 0 and 0% took over 40 ms against 21, 0.7 and 3.7%. Neither release had a refusal on that day, or 1% over 100 ms.

**Later runs were worse.** In three, on different commits, 2, 1 and 0% of requests timed out and 15, 18 and 9% took over 100 ms. In the last, the two cores were 95% busy: 43% scanning, 20% in the gateway's workers, lanes and towers,
and 14% in etcd. So the stream still fills what the requests leave, and no one function takes over 8%.

**A fourth fix.** The popular items are only a ninth of the catalog, so the sample had no mask, and each plan looked thousands of them up. Now a list of any length gets a mask once searches have met as many of its items as the sample has.
The gateway's workers then took 7% of the two cores in place of 14% (one profile each). `SearchTest.AShortTakedownListGetsAMaskOnlyOnceSearchesKeepMeetingIt` fails without it.
The gain in latency is within the noise: in turn with d9bc4c2 on a busy machine, 7, 2 and 15% took over 40 ms against 7, 6 and 19%. None was refused, and at most 3% took over 100 ms.

**The rest of the stream's cost is etcd's.** One cluster took turns at these, three times for 10 s:

| | Over 40 ms |
|---|---|
| No stream | 0.5, 0, 0.6% |
| The stream, with etcd's three members on the two serving cores | 7.5, 10.1, 14.6% |
| The stream, with etcd on other cores | 0, 0.9, 0.5% |

So it is open only where etcd shares cores that requests fill. They fill them because a user's next best items lie in the bulk of the catalog, and take a replica 3.7 ms in place of 1.
Skipping tiles that are wholly taken down saved no visit. We also suspected that scanning threads yield too much to etcd. Taking turns each second, 3.3% were late as built, 2.0% if every yield was made up for, and 2.9% with no yields, which is noise.

Three more runs with etcd on the serving cores had no refusal. In them 7, 20 and 18% took over 40 ms, and 0, 1 and 4% over 100 ms.

**What remains is speed.** Since the second fix, no run under the stream is known to have had a request refused as overload. Those that fail miss their deadlines, on cores that are full.
With 90% down, at 70% of the peak, an answer cost the gateways 141 to 145 µs against 93 to 94, and 0.8 to 1.5% missed their 50 ms (two runs). On c38bc63 it was 148 against 84, and 0.5%. A profile shows the cost in looking each hit up in the long list,
which exactness needs. In a run at 7,000 requests/s, all 34 misses were in the first 50 ms of traffic, and the next 5 s had none. A count of work would show neither fault, so neither has an expected failure.
100 commands that start at once on the cluster's own two cores take those for about 6 s, partly in
the dynamic linker, and 13 to 20% of requests fail. With the commands on other cores, none does. That has no test of its own, since it would be one of speed.
One writer does not help there: on three shared cores 88, 525 and 93 requests failed, against 127 and 145 with 0.5.0.

**What failed.** Letting replicas use the mask of any list that a permit still covered gave wrong answers (B301), and was undone.

A lower priority helps only if it is set from outside. On two cores of a crowded machine, at 500 requests/s, 18% of requests failed in the burst, and none when each command was
started with `nice -n 10`; the last command then ended after 20 s, against 19. Lowering it in the program for all but the first one or eight commands, as early as `.preinit_array`,
left 12 to 15% failing: 44 to 65 ms of a start's 50 to 73 are spent before that, in loading 150 libraries. That was undone. What is left to try is a small program of its own for
the operator's commands. A test without a clock could only demand some such design, so there is none.
