# B202: Parquet parts of ids and of vectors were paired out of order

**Found by** a model testing the clients and connectors.

**How it showed**. Ids in `part.0` to `part.11` met vectors in `part-00000` to `part-00011`, and 10 of 12 parts got wrong ids.

**Cause**. The check for an unclear order was skipped if the parts' sizes agreed, which equal parts do in any order.

**Fix**. It is skipped only if sorting by number also permutes both lists alike.

**Test**. `test_equal_parts_are_paired_only_if_their_names_sort_alike`, which failed before.

**Cost**. None.
