# B1600: a cluster took another's position for its own

**Found by** a model that wrote the page on two regions. It was never released.

**How it showed.** One index, built with east's `--position`, was published to west too. West took the export to reflect its own log that far.
So it would drop additions, and undo changes of attributes, that the export had never seen, with no hold. East's `min_position` was likewise met by west's unrelated count.

**Fix.** [Positions name their cluster](../two-regions.md).

A bare number, which `items add` prints, was still believed anywhere. Since 0.7.0, `publish` refuses one by which the index would drop an addition that serves, or undo a change of attributes.
At first it looked only after the serving position, and a model testing the fix lost an upload that a refresh had absorbed. It now reads all that the log has not trimmed.
Refusing all would stop pipelines that lose nothing, and `min_position` needs the bare form.

**Test.** `test_two_regions.py` and `test_a_bare_position_is_believed_only_where_it_loses_nothing`.

**Cost.** A pipeline that drops added videos on purpose must give all that `items position` prints.
