# B33: `publish` guessed the wrong padding id

**Found by** a model testing `publish` with real models.

**How it showed**. Towers that mask -1, and send unknown ids to an untrained row 0, went live padded with 0, with vectors off by
over 60%. With a fixed batch of 1, a new user was served as one who had watched item 0.

**Cause**. A lone view that counts for more among id 0 than among a real item was taken as proof. That is true of any short row. A
tower of free length was trusted because added padding changed nothing, but none is added to one that cannot be batched.

**Fix**. That proof is deleted, and a tower without batches is asked about the slot of an empty history. The trainer's vectors
must now also rule out -1, and the id after the sample's largest.

**Test**. `test_a_short_row_0_proves_no_padding_id` and `test_a_new_user_of_a_tower_without_batches_has_not_watched_item_0`, which
failed before.

**Cost**. A tower of fixed length that takes ids alone needs `--padding-id`, even if it is 0.
