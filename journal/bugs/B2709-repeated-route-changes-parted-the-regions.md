# B2709: changes of a route that were delivered again gave users other arms

**Found by** a model testing 0.7.0 as an operator of two regions.

**How it showed.** Both regions got three changes of a route with three arms, and one got them a second time, which the manual called safe. The shares were equal, but 41% of users had another arm there.

**Cause.** A change was dealt from the route's present keys, unless it looked like an undo. A repeat of several changes does not.

**Fix.** A route records each dealing as a version, and equal shares return to it. A caller can also number its changes. [A route's versions](../route-versions.md) has the options, and shows why no dealing alone could do it.

**Tests.** Two seeded ones in `route_keys_test.cc`, and `test_changes_that_are_delivered_again_leave_each_user_their_arm`.
