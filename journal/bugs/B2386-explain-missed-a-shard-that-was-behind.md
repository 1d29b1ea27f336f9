# B2386: a complete answer explained an item as on a missing shard, if that was behind an `items set`

**Found by** a model testing the fix of B1820. It was never released.

**How it showed.** Every unfiltered request got `MISSING_SHARD` for that shard's items, or was refused if it also liked one.

**Cause.** The look-up for any explanation demanded current attributes, though only a request with a selection uses them. That had been a refusal, and B1820's fix made it a missing shard.

**Fix.** Only those requests demand them.

**Test.** `test_filters_are_answered_in_part_if_the_reader_of_a_change_dies`, whose new lines failed before the fix. `test_replicas_that_are_behind_a_change_fail_only_filtered_requests` had wanted the refusal without a filter.
It now wants the right explanation there, and the refusal with a filter.

**Cost.** None.
