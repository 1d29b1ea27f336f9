# B2104: regions with equal shares give users other arms (open)

**Found by** a model testing takedowns and regions.

**How it showed.** A region that was given only the last of two changes of a route put users in other arms.

**Cause.** A route's keys depend on its history, so that no change moves more of them than it must.

**Fix.** None yet.

**Test.** `test_regions_with_equal_shares_give_users_the_same_arms` is expected to fail.
