# B2071: a pending version kept `takedown replace` from mending a lost list

**Found by** a model testing takedowns and regions.

**How it showed**. All nodes restarted while a takedown was pending, and an earlier version was damaged. Every request was refused, and `replace` waited without end.

**Cause**. A stored version is never undone, and the leader commits only what it has read. It could never read this one.

**Fix**. If the list in force is lost, the leader commits the pending version unread after 6 s. Gateways that have the list must still read it first. It also needs [B2089](B2089-stopped-gateways-block-takedowns.md).

**Test**. `TakedownTest.AVersionThatIsPendingOnALostListKeepsNoReplacementWaiting`.

**Cost**. 6 s for each such version.
