# Holding a generation whose vectors are broken

## The problem

An embedding job filled 55% of its array, and left the rest zero. Every check passed, as 77% of users' own items still beat
random ones, and the hit rate halved. Recall cannot show this: the answers were exact.

## What is measured

Since [B35](bugs/B035-quality-hold-compared-two-samples.md), this is only the fallback for a generation that was not compared on one sample.

`publish` hides the newest view of up to 4,096 sample histories, and records in the manifest how often it ranks in the best half,
quarter and so on of the catalog, and how much two users' answers overlap. The controller compares two manifests.

Exact answers would mean loading every shard. Instead the ranks are estimated among 16,384 random items, each standing for many,
and the 4,096 items that score highest for their length and the mean user. One pass over the rows finds those. It all took 0.7 s of CPU, at 200,000 items and at 2M.

`experiments/quality/figures.py` gave these hit rates, at the depth where the fault shows most. The real logs are trained by `examples/two_tower`.

| Export | Sound, and trained again | 45% zero | 5% ten times as long | Overlap: sound, 300 long rows |
|---|---|---|---|---|
| Reference, 20,000 items | 0.894, 0.897 | 0.549 | 0.019 for 0.281 | 0.054, 0.411 |
| Reference, 200,000 | 0.822; other seeds 0.819, 0.829 | 0.479 | 0.001 for 0.183 | 0.022, 0.428 |
| Reference, 2M | 0.827 | 0.514 | 0.001 for 0.333 | 0.006, 0.392 |
| KuaiRec | 0.939, 0.942 | 0.477 | 0.547 for 0.645: passes | 0.441, 0.527; hit rate 0.071 for 0.645 |
| MovieTweetings | 0.919, 0.922 | 0.452 | 0.048 for 0.607 | 0.383, 0.527; hit rate 0.396 for 0.607 |

A generation is held if a hit rate falls by a quarter, or the overlap triples, by more than three standard errors.

## Options

| Option | Verdict |
|---|---|
| Count zero or long rows | A rule for each fault, and the hard case `heavy-norms` is sound. Zero rows are now [counted too](one-run.md), as a fifth of them passed. |
| The hit rate among 200 | Depends on the size: 0.28 at 20,000 items and 0.18 at 200,000 (at 156 and 195). Shares of the catalog do so far less. |
| Hit rates alone | Miss 300 rows that fill every answer from 2M items: 0.328 for 0.333. |
| The overlap alone | Misses zero rows, and real logs overlap by 0.4 when sound. |
| **Both, against the serving generation** | Chosen. |

## Wrong guesses

We expected sound models to score alike. In the best half, the hard cases range from 0.50 (`no-structure`) to 0.97, and two seeds of
`duplicates` gave 0.045 and 0.120 at the top. So the manifest also holds 128 ids chosen by their hashes, and catalogs that
share under a fifth of their ids are not compared. Nor is a pair that `--allow-weak-pair` let through.

Only the serving generation is the yardstick, so a first publish is not judged, and a slow decline passes.
