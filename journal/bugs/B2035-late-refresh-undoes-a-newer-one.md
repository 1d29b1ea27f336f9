# B2035: a late refresh replaced a newer one

**Found by** a model using the product as a team would.

**How it showed.** Of two refreshes, the one that was read first was published last. It went live, with the videos that the other had dropped.

**Cause.** Generations were as old as their first publish.

**Fix.** Another catalog of the serving run is held as `older` if its `--position` is lower. Two with one position show no order, and are left to `--if-serving`.
Another run is not held for that, since a sound training job is read hours before the refreshes that it replaces.

**Test.** `test_a_refresh_that_was_read_before_the_serving_one_is_held`.

**Cost.** None.
