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

## The record of 0.8.0

Another model that had written none of the server added what 0.8.0 promises: a feed's requests, `routing_id`, `min_int`, a time attribute, `--partition-by`, `--recent-by`, `--as-of`,
finer uploads to a float16 index, exports that claim too late a position, restored backups, and a live upgrade. All ran on four full cores, often two at once.

| Commit | Seed | What | Answers | The judge reported |
|---|---|---|---|---|
| 3aa189cd | 8801 | The recorder as it was | 187,723 | One explanation, 181 needless gaps, and a command that did not end |
| 3aa189cd | 8802 | The new requests | 26,306 | A wrong flag in the recorder's restore |
| 3aa189cd | 8811 | An upgrade from 0.7.0 under faults and writes | 63,556 | Nothing |
| 3aa189cd | 8947 | 60% feed, on indexes of about 320,000 items. The seed was chosen for their size. | 75,092 | One restored backup |
| da44a007 | 8832 | 25% feed | 124,755 | One restored backup, and a command that did not end |
| da44a007 | 8840 | Four kinds of fault | 22,278 | One restored backup |

No answer had a wrong item, score or generation, and no planted error was missed. Each report was traced:

- **The explanation** was `MISSED` for an item of rank 242 that beat the last of an answer under `--mean-recall`. The checker allowed no reason at all for that, and now allows this one. The message "It belongs in the answer" overstates it.
- **The gaps** came just after every replica had returned with an old disk. They took up to 17 s to load, and the checker allows 15 s. **The command of 8801** was a `publish` that took 107 s to stage. The cores were full both times, and the checker is unchanged.
- **The backup of 8947** had an open canary. The restored cluster retreated under id 13, which the lost one had given to another model. The recorder had left out the manual's `rollback --above`. Judged by the files that served, all 573 answers were right.
- **The other two backups** seemed to lack an addition at their very position. Both additions were made after the backup had begun, and the recovery's own entry had taken that position, as the manual warns.
  The checker now asks for what was confirmed when the backup began, and finds nothing in those answers.
- In 8832 the recorder repeated a `route set` for ever that 0.8.0 refuses by design. It now adds the `--change` that the error gives, which no record has needed since.

Full cores let few rollouts end, so these records have few canaries. About 20,000 answers each came from float16 indexes and with `--as-of`. No lagging export got as far as its hold, so that promise is played but still unchecked. No record is long enough for the clean-up, or for an `--as-of` that stands for a position above 0.

B3140 to B3147 were tried again by commands alone, and all held. For B3142, each of the 14 objects of a store's item log, schema and takedown list was deleted or cut in turn. Each backup that then succeeded and was restored had everything.
Eleven of 0.7.0's own tests ran its Python package against this release. Nine passed, and the others expected an earlier message and a clean-up without the six hours.

## The record of the finished 0.8.0

A third model that had written none of the server reviewed the checks of boosts and returned attributes, and added what the record lacked:
`generation`, `return_timing`, `TakeDown` through the service, `publish EXPORT_DIR`, and sources, `either` and boosts inside a feed's requests. 26 more kinds of error are planted, for 119 in all.

- **`--partition-by` had done nothing in most records.** An index under about 130,000 items has no parts, but the tally counted the flag. It now counts what the build says that it did.
- A returned value of the wrong type, a scalar with two members, or a list without its mark could pass. Now none does.
- The index that `publish` builds has a random seed and is deleted. The recorder reads its `item_shards.npy` while it is there, since partial answers cannot be judged without.
- A `TakeDown` that was given up may take effect at any later time, so its items are never restored. All others are, again and again.

All seeds ran on eight cores of a crowded Intel machine, which were mostly full. "Feed" counts a feed's answers that were judged for recall, so none under `--mean-recall`.
"New" counts answers with sources, `either`, boosts, `return_attributes`, `generation` or `return_timing`.

| Commit | Seed | Catalog | Answers | Feed | New | Refusals | The judge reported |
|---|---|---|---|---|---|---|---|
| b0088471 | 9101 | 60,000 | 144,300 | Not counted | Not counted | 21,737 | Six answers for `additions`, two of them also for `recall` |
| b0088471 | 4101, twice | 10,000 | 38,312 | 5,929 | 11,901 | 5,920 | Seven refusals, in the first run |
| b0088471 | 9102, 9103 | 250,000 | 265,483 | 182,486 | 76,334 | 41,427 | Three answers for `scores`, one of them also for `recall` |
| c420f050 | 9104 | | None | | | | It did not start |
| c420f050 | 9105, upgraded from 0.7.0 | 20,000 | 49,103 | 24,322 | 6,069 | 6,308 | Nothing |
| 28d63352 | 9109 | 60,000 | 217,626 | 174,323 | 62,121 | 33,828 | Nothing |
| c420f050, ff4c4dbe | 4101, twice | 10,000 | 38,338 | 5,936 | 11,811 | 3,469 | Nothing |
| ff4c4dbe | 9201 | 60,000 | 413,346 | 327,755 | 118,721 | 111,150 | Nothing |
| ff4c4dbe | 9204 | 300,000 | 189,740 | 140,882 | 54,052 | 47,028 | Nothing |
| add481c3 | 9300 | 30,000 | 453,663 | 364,573 | 130,163 | 252,868 | Nothing |
| add481c3 | 9309 | 200,000 | 50,819 | 41,046 | 14,400 | 9,473 | Nothing |

Every report was an error of the checker or the recorder, and the server was not changed for any:

- **9101.** The five that were traced had `min_per_vector`, a boost, and an unused interest of zeros. That vector's best items are those with the highest boost, of which thousands tie. The checker broke the tie its own way, and now takes any choice.
  The answers keep the contract, but it is a poor deal: a boost of 0.002 gave 50 of 200 places to items that match no interest. Without a boost, such a vector takes none.
- **9102.** A new user's vector was zero, and a boost had decayed to 1e-48, which a float32 score cannot hold. The checker now allows 2^-148.
- **4101.** A `generation` under `min_generation` is `INVALID_ARGUMENT`, which the checker did not expect.
- **9104.** Two seeds started at once with the same process id, and OpenMP registers by that in `/dev/shm`. Each seed now has its own.

The traced cases were judged again and pass. The sixth of 9101 was of the same generation and scene, and its record is gone.

Seeds 9201 and 9204 were to be the last. Four more fixes came, so 9300 and 9309 were played on the release's code. No planted error was missed in any seed.

| Answers | ff4c4dbe | add481c3 |
|---|---|---|
| All | 603,086 | 504,482 |
| A feed's | 468,637 | 405,619 |
| A feed's, partial | 10,820 | 7,740 |
| Sources | 43,926 | 35,999 |
| `either` | 36,726 | 30,795 |
| Boosts | 48,137 | 40,375 |
| `return_attributes` | 20,230 | 17,304 |
| `generation` | 18,774 | 16,148 |
| `return_timing` | 30,303 | 25,094 |
| By a canary | 24,145 | 18,017 |
| Of a published directory | 326,435 | 241,458 |
| Of an index with parts by value | 47,599 | None |
| Lists of 200 or more that lacked an item, each with at least 99% | 60 | 41 |
| Calls of `TakeDown` | 136 | 66 |

Seed 9309 was meant to have parts, but none of its answers came from such an index. Seed 9300 asked for 1,250 requests a second, and shed 128,497 as overloaded on its full cores.
Another 65,599 met a lease that the recorder had let run out.

`LEAD`s that no fault explained:

- After all gateways had been away at once, the recorder's gRPC failed to connect for up to 8 s while JSON was answered. So it had missed the first seconds after returns with old disks. gRPC polls an idle channel every 5 s, and with 50 ms these leads were gone.
- A gateway that starts with an empty disk loads its generations one after another. On full cores it refused the last model's requests for up to 18 s.
- 778 requests of 9201 and 9300 were shed as overloaded with the cores 86% to 97% busy. They were not traced.
- Single answers were partial although `status` showed a copy, just as a replica was killed or had loaded a shard anew. Each said truly what it lacked. They were not traced further.

The record's feed has the filters, cap and counts of [the feed workload](../docs/feed-workload.md), but short histories, a smaller catalog and fewer changes. An item whose value is being changed is owed to no answer.

## Wrong guesses, and what is left

- B1625 and B1626 broke no check. They were leads, refusals with no cause, and showed only once a failed replica no longer excused every refusal.
- The checker took the documented retry under `--if-serving` for a reused id.
- Additions stalled for about 15 s after a restart of SeaweedFS. The recorder now waits for a create-only write before it calls that fault over.
- One answer of seed 74 seemed to lack its 200th item. The judge had made slightly other vectors than the player ([B1720](bugs/B1720-the-judge-made-other-vectors.md)).
- On full cores, an `items set` can get filtered requests refused for a few seconds, since gateways learn of it before replicas have read it, and do not wait. This was not measured on idle cores.
