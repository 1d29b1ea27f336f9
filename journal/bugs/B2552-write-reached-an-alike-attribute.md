# B2552: a write to a dropped attribute counted for another with an alike name (open)

**Found by** the model that fixed B2550, in looking for the same mistake elsewhere.

**How it showed.** In a unit test, a generation had `age_rating` and `ageRating`, and a write gave only the second. A later generation with only the first took that value, with no pack.

**Cause.** A write reaches spellings that are published later, and the log did not say that this one had been another attribute.

**Fix.** A logged column lists in `not_for` the alike names that a serving generation had as other attributes.

**Test.** `AWriteNeverReachesAnAttributeThatWasServedBesideItsOwn`. `AnOldWriteStillReachesAnAttributeThatWasServedBesideItsOwn` is expected to fail.

**Cost.** An optional field in the item log. 0.6.0 matches exact names, and ignores it.

**What remains.** What 0.6.0 wrote or packed has no such list, and its packs have each column alone as in B2550. To match only exact names there would lose every such write at a respelling, which is the likelier case. An export with a later `--position` ends it.
