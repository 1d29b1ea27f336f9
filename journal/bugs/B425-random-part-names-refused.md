# B425: whole exports with random part names were refused now and then

**Found by** a model testing the clients and connectors.

**How it showed**. About 4% of the exports with 64 parts named `<guid>-0.parquet` failed.

**Cause**. The digits in `d0f…` and `d2a…` were read as a series.

**Fix**. That of [B424](B424-part-numbers-after-other-digits.md). None of the tester's 150 exports is refused.

**Test**. `test_digits_in_random_ids_and_dates_count_no_parts`, which failed before.

**Cost**. None.
