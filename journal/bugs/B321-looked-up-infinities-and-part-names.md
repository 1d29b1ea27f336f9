# B321: infinite rows passed through `Max`, and a lost part under other names

**Found by** a model testing the fixes to `publish`.

**How it showed**. A table with infinite rows passed as a bound. Gaps among parts named `items-000000000002` or `000002_0` passed,
as did any beside a small last part.

**Cause**. Every input of `Min` and `Max` counted as a bound. The parts' names had to say part, data or shard.

**Fix**. Rows that are looked up are no bound for those two. Any series that starts at 0 or 1 counts, and its last part may be
small.

**Test**. `test_rows_that_are_looked_up_are_no_bound` and `test_a_part_that_is_lost_without_a_trace_but_its_number`.

**Cost**. Infinite caps that are looked up for `Min` or `Max` are refused, as in 0.4.0.
