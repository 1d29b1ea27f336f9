# B85: a stream of removals, or a takedown of most of the catalog, overloaded a busy cluster (partly fixed)

**Found by** models measuring takedowns under load.

**How it showed**. With 45,000 popular items down, ten removals a second left scans without masks, and 999 requests in 10 s needed a further round.
With 90% of 500,000 items down, an answer cost a gateway 310 µs, against 143.

**Cause**. A replica could use an older mask only if no id had been removed since, and it learns of each version a little after the gateways. The
gateway's sample scored every item that was taken down, and then looked it up.

**Fix**. A removal is owed only once it is acknowledged, which no version is while a permit for an earlier one lasts. So a gateway lets replicas use
the mask of any list that it still holds a permit for. Once a quarter of the catalog is down, the sample has a mask too. It may be a few seconds old,
since hiding too much only lowers the threshold.

**Test**. `ClusterViewTest.ReplicasMayHideAnEarlierListForAsLongAsItsPermitLasts` failed before;
`SearchTest.TheSamplePassesOverMostOfACatalogThatIsTakenDown`. The stream of removals then needed no further round. With 90% down an answer cost 203
to 232 µs, against 116 to 138. These are single runs on a machine with three times as much work as cores, where both cases still had refusals.

**Cost**. A removed item may stay hidden for a few more seconds, but never past the acknowledgement. While a long list changes, one request in 5 s
walks the sample.

**What failed**. The sample's mask leaves about 1.7 times the usual cost, where the aim was 1.5. A search must go ten times as deep to find its
threshold among a tenth of the items.

Ten additions a second, on a cluster that has two crowded cores, still make 28 to 32% of requests slower than 100 ms. Two of three runs had no
refusal and one 23%, against 40% in one run of 0.4.0. The largest added cost is etcd's, at half a core. Commands now sleep through the whole wait for the
acknowledgement before they poll, which took a fifth off that. A burst of 100 commands on 1M ids lost no id, but 8 of 9,452 requests timed out.
