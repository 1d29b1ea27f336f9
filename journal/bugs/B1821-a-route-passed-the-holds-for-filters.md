# B1821: `route set` passed the holds for attributes and required filters

**Found by** a record of clients under faults, made by a model that had not written the code. It was never released.

**How it showed.** Half of the keys were moved to a model without attributes. Of 2,132 requests 757 were refused as invalid, and a caller that forgot the required condition was answered unfiltered.

**Cause.** Only cutovers compared two generations' attributes.

**Fix.** `route set` makes the same two comparisons between each arm that shrinks and each that grows, and between all arms of a new route. `--accept-filters` overrides it.

**Test.** `test_no_route_moves_keys_to_an_arm_that_would_not_filter_them`.
