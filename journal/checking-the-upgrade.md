# Checking the upgrade from 0.7.0

Fixtures show that a store opens, but not that a running cluster gets from one release to the next. So a model that had written neither followed [the page](../docs/tasks/upgrade.md) with the program of 481b4d8b.
All ran on three shared cores of an Intel Emerald Rapids, so no time here means much.

| Check | Commit | Outcome |
|---|---|---|
| The stored fixtures, one of which each of the seven releases made | b0088471 | All 29 tests passed. The archives were listed, but not made again. |
| By hand, with one gateway out of turn | b0088471 | 24,942 answers, none wrong. 17 requests were refused, which led to [B3460](bugs/B3460-new-fields-sank-their-batch.md). |
| The same, in the order that `status` gives | ff4c4dbe | 12,010 answers, none wrong. No request or write was refused. |
| `tools/upgrade.py` | With B3460's fix | All 34,312 requests got a complete answer, and the checker passed. |
| `tests/record/run.py 3460 --seconds 240 --rate 400 --upgrade-from` | cc5bf773 | 88,274 answers under faults, and no promise broken. Its 42 leads all came while the cores were full, and were not followed up. |
| The tested blocks of 0.7.0's manual, with its Python package and the new program | b0088471 | No block failed on any of the 22 pages that have some. Its test's own clean-up failed on 19, since it gives `cluster down` the store's `cluster.json` too. |
| 0.7.0's tests of the API, and of Python's client, filters and writer | cc5bf773 | 267 passed. Two failed for want of their own build tree and `protoc`. |

**By hand.** The cluster had 30,000 sealed items with five attributes, 4 shards in 2 copies, two gateways, two models, a route with two versions, a kept generation and a rollback.
Throughout, 0.7.0's client and writer asked, added and changed attributes, and the command took items down. A generation of format 5 was published half way, and waited for the last node.
Then the cluster rolled back to a generation of 0.7.0. In the first run, two replicas also came back with empty disks.
Brute force judged each answer's length, scores, filter, cap, exclusions, takedowns, arm and recall, which was always 1. It took the user's vector from the answer. With three changes hidden from it and one takedown invented, it objected to 1,082 answers.

## What a fixture had hidden

The fix for [B2552](bugs/B2552-write-reached-an-alike-attribute.md) passed on a store whose writes came before the second spelling existed. On a real cluster that had both, `schema declare --separate` changed no earlier value, and said that it had.
0.7.0 had logged each `items set` under both spellings, without a mark. The command now lists those ids, and listed the right ones when tried again.

**Still open.** An item that 0.7.0 added with `topScore`, to a run whose generation has `top_score`, keeps that value and is not listed. The column seems to have been renamed before it was logged, but we did not look at that segment.
