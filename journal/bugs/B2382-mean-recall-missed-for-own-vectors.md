# B2382: `--mean-recall` was missed with `like_item_ids` and `query_vectors`

**Found by** a model testing the clients.

**How it showed.** Half of the sample asked for more like a video of a small niche. Replayed, it got 0.87, where 0.95 was promised.

**Cause.** The fit sees only the tower's vectors, and its share of the tiles was applied to any vector.

**Fix.** A request that does not search with the tower's vectors scans all tiles.

**Test.** `test_every_kind_of_request_gets_the_mean_of_built_and_of_added_items` gave 0.87 for both kinds before the fix.

**Cost.** `--mean-recall` leaves out no tiles for these requests.
