# B2323: after `route import`, regions parted again when changes were undone

**Found by** a model testing the fix of B2104. It was never released.

**How it showed.** Two regions agreed after an import, and got the same two `route set` commands. 296 of 1,000 users then differed.

**Cause.** Undoing goes by the route's past, and only the first region had that.

**Fix.** An export has up to 63 routes that undoing or redoing leads to. The import stores them in `default/imported_routes/`, and links the route to them.

**Test.** The end of `test_regions_give_users_the_same_arms`, which fails without the fix.

**Cost.** One small object for each import. The importing region's own past of that route no longer counts.

Since 0.8.0 a route holds its own [versions](../route-versions.md), in place of these links.
