# B2044: the writer gave videos each other's values

**Found by** a model following other reports' leads.

**How it showed.** `set_attributes(ids, {"age": frame.age})` was confirmed, though the Series had the ids in another order.

**Cause.** Only a whole frame's index was compared with the ids.

**Fix.** Each column's is, if it is named as ids are, or holds just these ids.
The first fix dropped `reset_index`, and with it any attribute in a further level of the index. A model testing the fix found that (`test_an_attribute_in_a_frames_index_is_sent`).

**Test.** `test_a_column_whose_index_has_the_ids_must_have_their_order`.
