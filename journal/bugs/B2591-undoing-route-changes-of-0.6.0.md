# B2591: undoing two changes of a route that 0.6.0 made can give an arm other users

**Found by** a model testing the operator's tools.

**How it showed**. Under 0.6.0 an arm got 5%, 10%, 0% and 50%. After the upgrade it was set to 0% and then 10%. Of its 36 earlier users in a sample of 500, 11 were back.
In a random walk with two to four arms, 8 of 24 routes failed at the second or third undoing, and none at the first.

**Cause**. 0.6.0 kept the way back only in a route's handovers, with no link to the route before. So its undoing passes for a new change, and a route that is then down to one arm starts afresh (B2104), which drops the handovers.

**What was tried**. A route with one arm kept its handovers. Then two regions that had both gone to one arm dealt the next shares differently, which is B2104 again. No test had shown that, so `RouteKeys.ARouteThatIsDownToOneArmStartsAfresh` was added.

**What was weighed**. The links could be found among the stored lineups. But `route export` would have to carry them, or a copy would change differently from its original, and nothing bounds the lineups between two changes of one route. That has not been tried.

**Fix**. A route now holds its own [versions](../route-versions.md), and the conversion finds those of an older route among the stored lineups. `route export` carries them.

**Tests**. `test_two_changes_of_0_6_0_can_be_undone`, with the routes that 0.6.0 made, and `conversion/routes_test.cc`.
