# B2104: regions with equal shares gave users other arms

**Found by** a model testing takedowns and regions.

**How it showed.** A region that was given only the last of two changes of a route put 392 of 1,000 users in other arms. Nothing showed the difference.

**Cause.** A route's keys depended on its history, also where they need not.

**Why the shares alone cannot decide.** An arm whose share stays must keep its keys, so its keys would depend on its own share only. Then the halves of `b` and of `c` would both be all that the half of `a` leaves, and `b=50 c=50` could not be dealt.

**Fix.** A change takes the dealing of a new route whenever that moves keys only from arms that shrink, and takes their newest. A route that is down to one arm starts afresh. That covers every ramp between two arms, and the reported one.
Otherwise `route set` and `model list` say that the keys depend on earlier shares, with a digest, and `route export` and `route import` copy them.

**What lost.** Dealing new routes with `default` in the middle would cover more ramps of three arms, but a rebuilt region would then differ from one that 0.6.0 had dealt.

**Tests.** `RouteKeys.RampsEndWhereANewRegionBegins`, `ACopyHasTheSameKeysAndChangesAlike`, and `test_regions_give_users_the_same_arms`, which fails without the fix.

**Cost.** Commands of 0.6.0 and 0.7.0 can deal one change differently, so all regions need the same release's `route set`.

Each new unit test failed with the fix taken out.
