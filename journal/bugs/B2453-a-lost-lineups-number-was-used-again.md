# B2453: running gateways ignored a `route set` after etcd and the newest lineup were lost

**Found by** a model testing the operator's tools.

**How it showed.** After `recover`, the command succeeded. A running gateway still gave the emptied arm 43 keys of 100, and a restarted one none.

**Cause.** The change took the lost version's number, and a node took only a higher one. Nodes reported their floors and takedown lists, but not their lineups.

**Fix.** They report that version too. A change is numbered above it, and until one is made `status` says that the last is lost. A node also takes other routes from etcd under the number that it has.

**What failed.** At first the leader stored the older lineup above the lost one, so that gateways would agree. A model testing that showed it to put users back on a bad arm, with only a line in a log, so we took it out. It also showed that a node which reports late was missed.

**Test.** `Recovering.TheNumberOfALineupThatOnlyANodeHasIsNotUsedAgain` and `TakesAnotherLineupUnderTheNumberOfALostOne`.

**Cost.** One field in a node's status. A node compares the lineups whenever it reads the record.
