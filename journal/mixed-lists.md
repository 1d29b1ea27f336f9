# Lists that hold several topics

> The calibrated search that needed this test of lists is gone: [search.md](../docs/concepts/search.md) has what replaced it.
> The last commit with the code, and with any experiment named here without a commit, is 5724c97.

## The problem

An independent checker, with catalogs of its own making, got complete answers with a recall of **0.84**. They were 5 in 200,000 on
three catalogs, too rare for calibration's 10,000 queries. Each was for a user of one large topic and one small one, and the misses
came as a clump. Our eleven hard cases all had topics of 500 items, and had passed.

We printed the topics in each list that held a miss. One had 83 items of one topic and 60 of another. Others had 900 items of some
fifteen topics. A search takes a list's scores for Gaussian, and by that these items lay 5 to 6 deviations deep.

k-means should have split such lists first, and it tried. But a cut across the widest direction takes out one topic of the fifteen, and
a list is cut only once or twice in each round. We had blamed [too few lists](index-layout.md), and [topics that no split finds](hidden-topics.md).
These were easy to find, and nothing went back for them.

## Options

The assumption can be tested when the index is built. For a round cloud of n points in d dimensions, no direction has much more than
(1/√n + 1/√d)² of the variance. We compare a list's best cut with that bound. Round clouds score 0.6, and one list in ten of those catalogs scored 9 or more.

Catalogs of 196,000 items in 128 dimensions, with topics of Zipf sizes. Each cell is the share scanned as calibrated, and the most
misses of 200 in 200,000 or 300,000 queries. The floor is 10.

| Splitting | 600 topics | The same around a common direction | 1,500 topics, unit vectors | 3,000 topics |
|---|---|---|---|---|
| None (the checker's 50,000 to 100,000 queries) | 31%, 13 | 30 misses | | |
| Once, at the end | 21%, 6 | 22%, 16 | | |
| Also among the topics, with points then moved to their nearest list | 8%, 2 | 10%, 2 | 58%, 16 | 48%, 5 |
| That four times, above a score of 1.5 | | | 41%, 3 | 17%, 8 |
| **Four times, above 1.4 × the median score, within 0.9 to 1.5** | 8%, 2 | 10%, 2 | 41%, 3 | 16%, 5 |

Splitting alone is not enough, because a topic also lies in fragments too small to show. Once one fragment has a list, moving points
brings the others to it.

A fixed limit of 1 doubled the reference workload's lists and made a search a fifth dearer: its lists score about 1 by nature, and
calibration allows for what is usual. With the limit that we kept, it has 8,415 lists in place of 8,196, and scans 3.5% as before. Of its 200,000
queries, 17 missed five or more, where 27 had.

Widening a mixed list's spread in place of splitting it was not built. Nearly every query would then scan it.

## What is left

A topic of a dozen loose items still cannot be told from chance, and then calibration has to raise the depth. With 8,000 topics, down to 3 items each,
the worst of 300,000 queries missed 6. The floor remains an estimate, and our extrapolation of "one answer in ten million" held only for
the data that it was made on.

The first version of the loop spent its whole budget on lists of exact copies, whose score is 0 over 0 and which no plane divides.
`small-topics` is now a hard case. It scans 38%, where the old lists needed 81% once calibration had seen the misses.
