# B474: a tower that needs its views at different times is refused (open)

**Found by** a model testing the fixes to publishing and towers.

**How it showed**. A tower that takes the logarithm of the time between views passed every sample request, and was refused for want of known answers.
Before the fix of B261 it was published.

**Cause**. Stand-ins are found for one view and repeated for all, so every gap is 0.

**Test**. `test_a_tower_may_need_its_views_at_different_times`, an expected failure.
