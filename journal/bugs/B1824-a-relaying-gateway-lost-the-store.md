# B1824: plain takedowns stopped gateways whenever several lacked the store

**Found by** a record of clients under faults, made by a model that had not written the code, and then by a model testing takedowns.

**How it showed.** With six of twelve gateways on a silent store, one or two refused everything after a few takedowns, until the store was back. No answer was wrong.

**Causes.**

- A source read the entry from its store again to pass it on. The leader named the first three readers, also those that had it from a peer.
- A peer could give only the version on offer, and only to a gateway that had the one before.
- The leader's 8 s counted from the offer, so a version that was read late came in force with no time to pass it on.
- A permit that ran out for lack of a list counted as a gap, which only the store can end.

**Fix.** Every gateway and replica gives its lists from memory: the last steps if the caller is close behind, or else the whole list, to four callers at most.
While any gateway is late, the leader names six gateways and three replicas, which take turns, also once the version is in force. Its 8 s count from the first reader.
The thread that copies and applies a list never calls the store. A gateway that etcd has answered throughout gets its permit back once it has the highest list that it has heard of.

A list is copied only by the digest that etcd names. A gateway that starts must still read its list from the store, since that may be an old copy, which would later give it permits.

**Tests.** Both of `tests/test_takedown_relay.py` failed without the fix. So did `WaitingForATakedownListIsNoGapIfEtcdAnswersThroughout`, `TheTimeToPassAChangeOnCountsFromItsFirstReader`
and `EveryNodeTakesItsTurnAsASourceForAsLongAsAGatewayIsBehind`, each without its part. `TakedownCopy.*` check the new call over random histories.
`PassesOverSourcesThatAreSilentBehindOrOnAnotherBranch` failed once a source that lacked the list sent its own, and never ended once only the first source was asked.
`test_a_gateway_without_the_store_gets_takedowns_from_a_peer_and_else_refuses` broke the source's disk, which no longer matters. It now hides all peers, and asserts the same.

**Cost.** Each list keeps up to 64 steps, of 100,000 ids in all. While a gateway stays behind, the record is written every 3 s.
In the midst of an upgrade from 0.6.0, lists pass only between nodes of the same release.

**What lost.** Caching the stored entries, which peers would follow by their digests. A source that has started from a checkpoint has none to give, and a full disk none at all.
