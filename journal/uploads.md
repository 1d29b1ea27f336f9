# Memory for bodies that are arriving

## The problem

0.5.0 gave a large body a place for its declared length, and charged its bytes only after they had arrived. The two counts disagreed both ways.
Slow bodies held places for memory that they did not use, so fast ones waited (B770, B819). A place lapsed after a second, so slower bodies
passed the budget together and had their connections closed (B712). A chunked body declared nothing, and skipped the wait (B827). Each port had its own places.

## Options

Only the last was built. The others were reasoned through.

| Option | Why not |
|---|---|
| Reserve the declared length until the body is whole | Makes B770 worse. |
| A small HTTP/2 window, opened by each reservation | Would spare the other calls on a waiting connection. But every large message pays round trips, and 16,384 streams with one small window each are still a gigabyte. |
| Leave a body in the socket until it is whole | Moves the memory into the kernel, where the same limit counts it. |
| Steps, each granted if it fits | Half-read bodies fill the pool, and all wait for each other. |
| Never wait, and refuse the slowest | A slow body looks fast at first, so newcomers would end those that are nearly done. |
| Keep a part of the pool for fast bodies | The same flaw: first steps fill that part. |
| **Steps, each granted while the body's whole remainder is free** | The banker's rule. The last body to get a step can always finish, yet nobody holds what it has not sent. |

Those that wait go by how little their address holds, and then by how little time their client has taken so far. A stalled body is refused only when another
needs its memory, and then only that call ends.

## Measured

A gateway of 256 MiB, whose pool is 32 MB. All clients are at one address, and send unary calls one after another for 6 s. One more sends a call of 1 MB and four empty ones
in turn, at full speed. Two alternated runs each, on four cores of a machine with a load average of about 50.

| Senders | Closed, 0.5.0 | Closed now | The fast client's calls, 0.5.0 | Now |
|---|---|---|---|---|
| 40 × 1 MB in 0.8 s | 0, 0 | 0, 0 | 281, 66 | 5,422, 5,651 |
| 100 × 1 MB in 0.8 s | 0, 0 | 0, 0 | 31, 16 | 356, 166 |
| 32 × 3.8 MB at full speed | 0, 0 | 0, 0 | 556, 781 | 147, 775 |
| 128 × 3.8 MB at full speed | 0, 3 | 0, 0 | 61, 635 | none, 1,521 |
| 32 × 3.8 MB in 4 s | 56, 58 of about 68 | 0, 0 | 7,173, 6,572 | 4,668, 5,482 |

In the first runs the fast client started last, which with 128 senders was after the end. In the last row, 29 and 17 calls were refused instead. With 32 at full speed, 404 and 340
got `RESOURCE_EXHAUSTED`, where 0.5.0 made them wait. Most were too quick to be this rule's, so they were the port's overload control.

## What remains

- When slow bodies really hold the pool, as in the second row, 2 to 7% of the fast client's calls take over 200 ms. Nothing tells a new fast body from a new slow one.
- **It is more code, not less,** by about 170 lines. Closing by byte-seconds had to stay for what no reservation covers: open streams, and answers that nobody reads.
  The queue of turns stayed too, since it shares a thread's time and not memory.
- A chunked body counts as lacking up to 4 MiB, so it waits sooner than one that states its length.
