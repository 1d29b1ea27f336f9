# B474: a tower that needs its views at different times is refused

**Found by** a model testing the fixes to publishing and towers.

**How it showed**. A tower that takes the logarithm of the time between views passed every sample request, and was refused for want of known answers.
Before the fix of B261 it was published.

**Cause**. Stand-ins are found for one view and repeated for all, so every gap is 0.

**Fix**. If one view's stand-ins do not do, those for five views are sought, each value by itself. Values that bound each other form a chain, so the
search is repeated until none changes, where it ran twice.

**Test**. `test_a_tower_may_need_its_views_at_different_times`, which failed before, and `KnownAnswers.HaveViewsInTheOrderThatTheTowerNeeds`, which shows
that the result is the same for two users, and fails without the fix.

**Cost**. Up to two minutes of CPU before a tower is refused, where it was 40 s. Such a tower's known answers all have five views.

**What failed**. Adding the view's number to one stand-in was not tried: ages fall where times rise, and a feature such as the present time bounds them.
