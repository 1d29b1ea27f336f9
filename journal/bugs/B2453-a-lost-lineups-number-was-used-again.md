# B2453: running gateways ignored a `route set` after etcd and the newest lineup were lost

**Found by** a model testing the operator's tools.

**How it showed.** After `recover`, the command succeeded. A running gateway still gave the emptied arm 43 keys of 100, and a restarted one none.

**Cause.** The change took the lost version's number, and a node takes only a higher one. Nodes reported their floors and takedown lists, but not their lineups.

**Fix.** They report that version too. A change is numbered above it. The leader stores the lineup that is left above it as well, so that gateways agree without a further change, and logs that the lost one must be made again.

**What was not done.** `recover` could skip many numbers. But a recovered copy of the store would then always be ahead of its original.

**Test.** `Recovering.TheNumberOfALineupThatOnlyANodeHasIsNotUsedAgain`, which fails without the fix.

**Cost.** One field in a node's status.
