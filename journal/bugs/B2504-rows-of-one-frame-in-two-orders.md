# B2504: the rows of one frame were paired by place, though their labels had another order

**Found by** a model testing the clients and input files.

**How it showed.** `set_attributes(frame.item_id, {"age": series})` gave videos each other's ratings, after `concat` or `sort_values` had reordered the series. `embed_rows` sealed a frame of vectors so.

**Cause.** Only an index that holds the item ids was compared (B2044).

**Fix.** A column or a frame of vectors is refused if it has the labels of the ids' column in another order. If the ids have none, those of the first attribute count. We do not align them, since a new frame's row numbers mean nothing.

**Test.** `test_the_rows_of_one_frame_must_keep_their_order`, which failed before.

**Cost.** Beside a shuffled frame, new values must come as an array, or with that frame's index.
