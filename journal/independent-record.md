# A record of all features together, under faults

## The problem

Filters, added items, several vectors, canaries and routes each had fault tests, judged by their authors' checker. No kept program ran them together.
A model that had written none of the server wrote `tests/record/` from the brief, the contract and the manual, on the plan of a recorder for 0.5.0.

## Choices

| Choice | The other option, and why not |
|---|---|
| Brute force for every answer, at about 1 ms of CPU each | A sample. B1623 first showed in one request of 190,000. |
| While a change is under way, each item may go by either value | Passing over such answers. With twelve writers, that is nearly all of them. |
| One lost added item breaks a promise | The floor of 95%, which hides ten. Added items have strict bars, so the search loses none. |
| Faults and operators run independently | One command for each scene, which never has two models staged at once (B1625) |
| Shares are counted only in seconds in which the gateway shed nothing | All answers. An overload refuses more of a dearer arm, and an arm of 40% showed as 36%. |

## Does the checker see errors?

It plants 60 kinds in the answers and events of each record, and fails if it misses one.
A server was also built with three mistakes: permits that last 30 s longer, no fence for `items set`, and the highest position of the shards in place of the lowest.
Of 26,501 answers under partitions (seed 64), the checker rejected 616 for takedowns, 40 for old values and 129 for lost additions. No stale generation showed in that run.

## Records

All ran on cores that builds and other tests shared, and that were mostly full.

| Commit | Seeds | Answers | Found |
|---|---|---|---|
| d9bc4c20 | 1 and 21, without faults | 178,900 | Nothing |
| d9bc4c20 | 11, 13 | 263,855 | B1620, B1621, B1622 |
| f346efc7 | 31, 32, 41, 43 | 283,921 | B1623, B1624, B1625, B1626 |
| be13c53a | 54, with `--catalog 400000` | 91,135 | B1620 and B1623 again |
| 3d7cb6b8 | 74, 75, 86, 87 | 350,900 | Nothing new, and the lead below |
| 0143b59f | 92 | 530,207 | B1627 |
| 6db55c7b | 103, 105 | 129,060 | Nothing |
| 52785c98 | 2101, 2102, 2104 | 256,545 | At a load average of 150, half of all requests were refused. 130 answers were over 5 s behind the log, and 7 were partial with no fault. Each said so truly. |
| 499383c6 | 2110, 2111 | 728,073 | Nothing |

The last was `tests/record/run.py 2110 2111 --seconds 390 --rate 950`, and took 9.5 minutes on 12 cores. It had 45 scenes, 91,101 refusals and 37,523 partial answers.
528,434 answers came from indexes dealt at random, and 248,273 of all were under `--mean-recall`, where omissions are not judged. A route of 70% gave 69.9% of 60,057 keys.

No answer had a wrong item, score or generation. The [bugs](bugs/README.md) are wrong refusals, stalls, a false alarm, and keys on the wrong side for some seconds.
B1624 and B1627 were not fixed then, and the manual and the checker excepted them. They also excepted a gateway that is loading a canary's killed tower again, which moved keys for a second in seed 75.

## Wrong guesses, and what is left

- B1625 and B1626 broke no check. They were leads, refusals with no cause, and showed only once a failed replica no longer excused every refusal.
- The checker took the documented retry under `--if-serving` for a reused id.
- Additions stalled for about 15 s after a restart of SeaweedFS. The recorder now waits for a create-only write before it calls that fault over.
- One answer of seed 74 seemed to lack its 200th item. The judge had made slightly other vectors than the player ([B1720](bugs/B1720-the-judge-made-other-vectors.md)).
- On full cores, an `items set` can get filtered requests refused for a few seconds, since gateways learn of it before replicas have read it, and do not wait. This was not measured on idle cores.
