# B1520: a capped answer depended on the requests beside it

**Found** with B1300, which left it open. It was never released.

**How it showed.** Two things could send a capped query to a strict second round, which may find an item that a loose round loses. The floor held.
In a frame of 1,024 capped queries on 40,000 items, 488 met other bars than they did alone. None of those differed by an item, since so small a catalog seldom loses one.

| Cause | Fix |
|---|---|
| A replica scans each tier as one more query, and a job had to fit one pass of 1,024. Tiers beyond that were ignored, and the reply was marked as doubtful. A gateway's frame of 256 can have 1,792 tiers. | A job takes as many passes as it needs. |
| Over its limit, a replica capped the hits of a query with exclusions, and counted those that it removed. Any count fails a loose round. But a hit that comes after the threshold has risen is not counted, and a job starts wherever the circular scan is. | A replica does not cap such a round. It sends its best hits, which are the same in any order. |

We knew only of the first, and found the second by asking what else can set `passed_over`.

**Options not taken.** A gateway could count eight queries for each capped one as it fills a frame. That halves those frames, though a cap by creator seldom has a tier, and every other maker of frames would have to know.
One more bit for a query's number would double the memory of every pass, and still leave a limit.

**Tests.** `ACappedAnswerIsTheSameAloneAndInAFullFrame` compares the hits' chances too, and `ALooseReplyOverItsLimitIsTheSameWhereverTheScanBegins` had three different replies for eight starts. Both failed before.
