# B2048: the vectors' `--id-column` overrode the attributes' own `item_id`

**Found by** a model testing exports and input files.

**How it showed.** The attributes had a row key `id` too, and were joined by it. 65 of 200 videos in a child's feed were rated 18.

**Cause.** One flag serves both tables, and always won.

**Fix.** A separate table that has both that column and one named for items is refused, unless the flag names `item_id`.

**Test.** `test_the_vectors_id_column_does_not_override_the_attributes_own`.
