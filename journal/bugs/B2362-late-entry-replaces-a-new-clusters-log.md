# B2362: an old cluster's late entry replaced a new cluster's item log

**Found by** a model testing the operator's tools.

**How it showed**. A write of entry 6 was held up, and arrived when the same URL was a new cluster's store. After a change of leader, answers lacked that cluster's confirmed addition, and `status` named nothing.

**Cause**. The highest entry counted as the log's end, and only markers named their cluster.

**Fix**. Entries name it too. Another cluster's counts as damaged, so `status` names it, and `items repair` passes it and loses nothing.

**Test**. `AnEarlierClustersLateEntryIsNotTheLogsEnd`, which fails without the check.

**Cost**. 19 bytes an entry. Those of 0.6.0 name no cluster, so the manual still asks for a new prefix.
