# B1600: a cluster took another's position for its own

**Found by** a model that wrote the page on two regions. It was never released.

**How it showed.** One index, built with east's `--position`, was published to west too. West took the export to reflect its own log that far.
So it would drop additions, and undo changes of attributes, that the export had never seen, with no hold. East's `min_position` was likewise met by west's unrelated count.

**Fix.** [Positions name their cluster](../two-regions.md).

**Test.** `test_two_regions.py`. Given the bare number, west misses one of two uploads there.
