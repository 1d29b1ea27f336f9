# B139: documents contradicted the code, or each other

**Found by** models that listed the promises and reviewed the design.

**How it showed.** Fourteen places, such as what etcd and the store keep, when an answer is partial, and how to upgrade
from 0.3.0.

**Cause.** Pages were not read again when their subject changed.

**Fix.** Those places are rewritten. The promise that no client can crowd out the others holds since B80 was mended, and
the page says how a client is known.

A model that had not written the pages then read all of them against the source and a running cluster. It mended some fifteen further
details, such as the conditions of five alerts and a reference to a step of the proof that had gone. The fourteen places now stand so:

| Subject | Outcome |
|---|---|
| Speed | Stated as unmet |
| Recall | One bound for every `count`. It leaves [a chance of 1e-6](../paging.md), `--exact` none, and only `--mean-recall` waives it. |
| Cutover | `get_many` returns only current answers. The pages state the fence's assumptions, and the 1 s deadline that both clients keep. |
| A failed publish | It never serves. One that is killed or not certain has no verdict, and `--leave-held` stays staged on request. |
| Pairing | The run's name tells warm starts apart. B30, B31 and B361 have what still passes. |
| Partial answers | Only if no copy answers the gateway. A deadline under 0.4 s can run out first. |
| A lost gateway or zone | What a silent gateway held may time out. B343 has uneven zones. |
| Fairness | Promised by address, and within one by connection |
| Holds and rollbacks | `--accept-cost` skips five holds, and not the trial. A rollback loads at normal priority unless the cluster answers well. |
| What is kept | `recover` cannot rebuild the staged generation, drains or the peak. The store has the generations that are kept. |
| The store | Its caps need a controller, and without one each node reads at 32 MiB/s. Whoever can write to it can change what serves. |
| Privacy | Holds for what this release writes. B87 has earlier manifests. |
| Limits | The exceptions for operators and int32 ids are listed. A `timeout_ms` over 1,000 counts as 1,000. |
| Upgrades | The notes of 0.5.0 cover 0.4.0 and 0.3.0, whose frames are the same. |

**Test.** `test_the_pages_agree_on_whether_a_client_can_crowd_out_others` in `tests/test_docs.py`, which fails on the earlier pages. The other places have no test.

**Cost.** None.
