# Fault tests that can fail

## Cutting links

Network namespaces with packet filters are closer to a real partition, but need root and tools that
`./dev` does not install. So a node is started again behind TCP proxies that hold bytes back without a
reset, in one direction or both, and reaches the store through a symbolic link that a test can remove. The
price is that copies between peers are never cut. Namespaces were not built.

## Planted bugs

All the fault tests passed on their first run, which proved little. Two bugs were then planted in the real
program, and the five tests of a gateway that misses a cutover were run against each:

| Planted bug | Tests that failed |
|---|---|
| A permit never expires | 3 of 5: every cut from both etcd and the store |
| No wait before the acknowledgement | 1 of 5 |

The second was caught by luck. A gateway that is cut off before the publish holds the rollout until its 6 s
lease ends, and by then its 5 s permit has ended too. A sixth test now cuts it off just before the commit,
when only the wait protects clients, and it failed on that bug. The tests also cut off one replica of each
shard with the gateway, since a replica that had heard of the cutover would set the gateway right.

## Tests that were wrong

- **Holding a rollout at "staged".** A replica was paused before the publish. On two busy cores, staging
  took longer than its lease, so nothing held the rollout. It is now paused when the manifest is written.
- **A silent shard.** The test demanded that every answer name the shard once one had. But until the gateway
  gives the replicas up, a query that needs no list of that shard is rightly complete: the record showed such
  answers, given in a few milliseconds with no item of the shard. The test now demands that no answer holds
  an item of it from the pause on, and that every answer names it once the leases have ended.

## A pause that had not begun

On a saturated machine, a test paused every replica of a shard and then got a complete answer. SIGSTOP stops a process only
once one of its threads has run to take the signal, and the scan thread had answered first. The harness now waits until every
thread has stopped. The test itself is unchanged.

## A fault that was never made

`test_hedges_answer_for_replicas_that_are_too_slow` failed on a quiet machine, with every answer complete and no hedge. It switched the
delays on in `os.environ`, of which the harness had taken a copy at import. So no reply was ever delayed, and it had been passing on the
hedges that a busy machine causes anyway. It now sets the harness's copy. Its load and its assertions are the same.
