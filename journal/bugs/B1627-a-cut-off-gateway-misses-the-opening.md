# B1627: a gateway that is cut off from etcd does not hear that a canary has opened (open)

**Found by** a record of clients under faults, made by a model that had not written the code.

**How it shows.** Such a gateway renews its permit from the store, and answers the canary's keys from the floor until it reaches etcd again. So keys changed sides between gateways 132 times after `publish --canary` had returned.
No answer was mixed or stale, and `min_generation` worked.

**Cause.** The store's marker names the canary, but not its share. Only etcd has that.

**Why it is open.** The fix is a further marker for the opening, with a wait of its own, and one for a retreat's order, which today closes the share through etcd alone. That changes the commit rule and the store's layout, and belongs in the simulation first.
Until then such a gateway errs towards the stable generation, and the manual says so.
