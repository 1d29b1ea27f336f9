# B2039: `--mean-recall` was missed if the tower left interests unused

**Found by** a model testing the search.

**How it showed.** With six of eight interests at zero, the sample's own requests got 0.89 for a promised 0.95.

**Cause.** The fit counted every vector as a user, so the unused ones hid the misses of the rest.

**Fix.** The fit takes one vector of each user: that which gives one of the user's best items. Vectors so count by their part in the answers.

**Test.** `MeanRecall.HoldsIfMostInterestsAreUnused`, with zeros and with very short vectors.

**Cost.** Such a tower gets a larger share of the tiles. A generation that is already published keeps its old fit.

**What failed.** Only dropping rows of zeros was suggested. Interests of a thousandth of the length missed the figure just as much.
