# B2655: a stale cache was sealed if its module allowed no copy

**Found by** a model testing the fix of B2654, which exposed it for modules with a frozen table.

**How it showed.** A worker kept vectors by id beside such a table, and loaded the next checkpoint. The old vectors went live as sealed, with a recall of 0.70.

**Cause.** The check of B2512 needs a copy of the model, and was skipped without one.

**Fix.** A cache that is still stale after the first batch is then refused.

**Test.** `test_a_stale_cache_is_refused_if_its_module_allows_no_copy`, which failed before.

**Cost.** Such a module must clear a harmless cache too (B2656). This fix caused B2658.
