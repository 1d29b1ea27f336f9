# B2432: the writer missed ids as text in a frame's index, and refused a sorted frame

**Found by** a model testing the clients and input files.

**How it showed.** Two videos got each other's ratings. And with the ids 0 to N-1, `sort_values` left row numbers that were taken for ids.

**Cause.** The fix of B2044 compared only numbers, and ignored the ids' own column.

**Fix.** Text counts if it stands for the ids, in decimal or by `hash_id`. A model testing the fix added bytes, and text such as `12.0`. An unnamed index that the ids' column shares is only row numbers.

**Test.** `test_an_index_may_have_the_ids_as_text` and `test_the_row_numbers_of_a_sorted_frame_are_no_ids`, which failed before.

**Cost.** None.
