# B85: a stream of takedowns, or a takedown of most of the catalog, overloads a busy cluster (open)

**Found by** models measuring takedowns under load.

**How it showed.** With 45,000 popular items down, ten removals a second left scans without masks, and 999 requests in
10 s needed a further round. With 90% of 500,000 items down, an answer cost a gateway 310 µs, against 143.

**Cause.** A replica can use an older mask only if no id has been removed since, and it learns of each version a little
after the gateways. The gateway's sample scored every item that was taken down, and then looked it up. A frame that is
dropped goes to every other copy, with no budget.

**Fix.** In part. Once a quarter of the catalog is down, the sample has a mask too. It may be a few seconds old, since
hiding too much only lowers the threshold. With 90% down an answer then cost 203 to 232 µs, against 116 to 138. These
are single runs on a machine with three times as much work as cores, where the streams and bursts still had refusals.

**Test.** `SearchTest.TheSamplePassesOverMostOfACatalogThatIsTakenDown`.
`ScatterTest.FramesThatAreDroppedDoNotMultiplyTheLoad` is expected to fail.

**Cost.** While a long list changes, one request in 5 s walks the sample.

**What failed.** Letting replicas use the mask of any list that a permit still covered spared the further rounds, but
gave wrong answers (B301), and was undone. The sample's mask leaves about 1.7 times the usual cost, where the aim was
1.5.
