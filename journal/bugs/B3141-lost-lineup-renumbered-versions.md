# B3141: A lost lineup renumbered a route's versions

**Found by** a model that tested 0.8.0 from its promises, before its release.

**How it showed.** One region got its newest lineup back from etcd, without the versions. The same `route revert --to 3` then gave an arm 1% in one region and 50% in the other.

**Cause.** The present dealing was entered again under a new number, so all later numbers were one higher.

**Fix.** It keeps its number, and later versions go on 1,000 higher. The same number alone would not do: the region no longer recognises an earlier dealing, and gives it a number that the other does not spend.
Taking the versions from the lineup before would be wrong if the lost change was an import. A revert to a number that a region lacks is refused, and `route import` mends it.

**Test.** `RouteKeys.ANumberNamesOneDealingThoughARegionHasLostItsVersions`.
