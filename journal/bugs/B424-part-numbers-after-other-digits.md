# B424: a lost middle part passed if its name had an earlier digit

**Found by** a model testing the clients and connectors.

**How it showed**. Gaps among `<guid>-3`, `items_v2_00003` or Spark's `-c003` passed.

**Cause**. A name's first digits were taken for its number.

**Fix**. Every number in a name counts, in a series with the names that begin alike. Dates and random ids do not. Arrow's `<guid>-N` count from 0.

**Test**. `test_a_part_that_is_lost_without_a_trace_but_its_number`, whose new cases failed before.

**Cost**. A lost `part-0` still passes, since others count from 1. That is part of [B26](B026-parquet-part-lost.md).
