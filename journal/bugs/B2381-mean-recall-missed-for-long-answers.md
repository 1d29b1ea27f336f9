# B2381: `--mean-recall` was missed for a `count` over 200

**Found by** a model testing the clients.

**How it showed.** On 500,000 videos in topics of 250, the sample's own requests for 1,000 got 0.83, where 0.95 was promised.

**Cause.** The share of the tiles is fitted to the best 200. Once a topic is used up, the rest lie anywhere. B2038's test had such counts, but on topics that were large enough for them.

**Fix.** Such a request scans all tiles, as a filtered one does. That also mends generations that are published already.

**Test.** `test_every_kind_of_request_gets_the_mean_of_built_and_of_added_items` gave 0.83 for it before the fix. It judges added items apart, also with exclusions and several vectors.

**Cost.** `--mean-recall` leaves out no tiles for these requests.
