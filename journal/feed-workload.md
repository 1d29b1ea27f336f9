# A benchmark of what a feed sends

## The problem

Every headline figure up to 0.7.0 is of plain requests: a short history, 200 items, no filter. A trial with filters, caps and seen lists got a tenth of that rate, and less with writes.
Speed work on such requests needs a benchmark that it cannot flatter. The narrow kinds of `bench/filters.py` each tested one feature, on 500 users, with no writes.
[The manual](../docs/feed-workload.md) defines the workload that came of this.

## Requests must not repeat

`genpin load` draws from a file, and varied only the weights. A feed's request has four more parts that a server could recognise: the seen list, the Bloom filter, the filter and the liked items.

| Option | Why not |
|---|---|
| Send each line once | A line is 45 kB. A minute at 5,000 a second is 13 GB, and each line needs a brute-force search. |
| Add a random id to each list | A server drops ids and values that it does not know, and would then see the same list again. |
| Join one user's history with another's seen list | The list would no longer hold the user's best items, which is what makes it costly. |
| **Borrow one real value from another line** (`--vary`) | Chosen |

The lender has the same `count`. A bound borrowed across kinds would move a window of ten hours by a share of ninety days. An upper bound is left alone, since real users do share an age limit, and a server may gain from that.
Liked items are drawn from the user's history at each send, so that a table of a few thousand items' neighbours is worth no more than it would be in real traffic.

What remains is that two sends of one user are nearly alike. A cache that matches roughly would still gain, so the rule that nothing outlives its request has to be kept by reading the code.

## Seen lists

A seen list costs what it does because it holds the user's best items, so making one takes a search of the whole catalog. That is done by brute force, for 128 users at a time and 2,048 items at a time. Only the scores above a bar are kept, and the bar comes from a sample.

The generations of the reference workload have different towers, so their best items differ. A list drawn from the first generation alone would make the load easier at the cutover, in the middle of the run.
An item's rank is therefore the better of its two ranks. Both generations then measure 60.2% at 2M items.

The chance of having seen the Rth best is `1 - exp(-7.6 * sqrt(S / 750 / R))`, for a list of S. Lengths are even quantiles of a log-normal distribution and not random draws, because one user in a hundred is a hundred times as large as the median.
The ten busiest users are all of median size for the same reason.

## Filters

The first filters drew languages and a time window from fixed distributions. Their median passed 22% of one catalog, since a few large topics decide how common each language is. Now each user draws a share, takes languages in the order of its views until that many pass, and fits the upload time to it.

The catalog's `regions` could not serve as the country: it is a list of where a video is allowed, and together with a language it passes far less than a quarter. `withheld_in` is new.

## Writes

- **Uploads** are drawn from the catalog's own distribution. The mean of two neighbours, which an earlier script used, lies nearer to its topic's centre than a real item does.
- **Changes** swap the values of two neighbours that differ. A value drawn as the first one was would often change nothing, and one drawn at random would in two hours part the attributes from the topics.
- **No call waits for another.** A change or a takedown takes 7 s, so about twenty are under way at any time.
- **The delay of an upload** comes from the `position` of every answer, which `genpin load` now records. A probe that polls one gateway would add load, and would miss a replica that lags.

## The checker

It kept a whole copy of a column for each change, which at 2M items and two calls a second is 64 MB a second. It also scanned the catalog once for each state of the takedown list.
Now an attribute is one column of all values that were ever set, with a pointer from each to the one before. Each response has its own takedowns, and all share the scans. Judging a filtered answer is mostly Python, so large samples go to forked processes.

`tests/test_feed_workload.py` plants fifteen errors in the answers of a model that has taken ten minutes' writes. It forgets each condition, the cap, the seen list, the Bloom filter, the changes, the takedowns, the uploads, or a tenth of the items.
A single lost upload is within the recall floor, and is not caught.

## What it takes to make

At 2M items, on four cores of a Zen 4 machine whose host stole over half of their time, the two exports took 92 s and the requests 239 s. That was 10 minutes of CPU with the measuring of the shares, and 3.3 GB.
The requests' share grows with the catalog, and is spread over all cores. Each export is made on one.
