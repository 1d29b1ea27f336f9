# What JSON and unary calls cost a gateway

On 32 cores, 0.5.0 answered 8,000 JSON requests a second where streams got 18,300. All figures here are CPU µs a request, from `experiments/frontend/interfaces.py`: the reference workload's requests
(1.25 kB, seed 4711) over 4,000 items, with a gateway on two Xeon cores. Builds ran in turn, three times for 3 s. Other work shared the machine, so compare only within a row.

## The floor

| Step | Work | Estimate |
|---|---|---|
| Sockets | A read, a write of 6 kB with its delivery on loopback, and part of a wake-up | 12 to 15 |
| Reading | 100 numbers | 2 |
| Writing | 400 numbers | 3 |

So a JSON port's floor is about 20, which is what a unary call costs. It took 115 to 147. In the profile, protobuf's parser had about 40%, and writing numbers 14%.

## Each change alone

| Change | Where, and at what rate | Before | After |
|---|---|---|---|
| Boost.JSON reads plain bodies | Port, 3,000/s | 115, 133, 147 | 77, 88, 89 |
| One wake-up for a group's replies, lazy timers, a header from `StrCat`, and no turn of the loop before a body that has come | Port, 3,000/s | 77, 88, 89 | 65, 75, 78 |
| Numbers are written eight digits at a time | Port, 6,000/s | 57, 57, 57 | 49, 50, 50 |
| All three, on a history of 10,000 views | Port, 60/s | 5,436, 5,513, 5,597 | 1,067, 1,075, 1,087 |
| The load generator uses that reader and writer (not in turn) | Generator, 3,000 and 4,000/s | 292, 303, 304 | 100, 102, 108 |
| Single requests wait for a group: JSON | Rest of the gateway, 4,000/s | 181, 183, 185 | 148, 153, 156 |
| The same: unary | 4,000/s | 187, 191, 192 | 157, 157, 161 |
| The same | 8,000/s | 115, 122, 123 | 100, 102, 109 |
| Python encodes a request in one step (against 0.5.0) | `get_many` | 78, 85, 100 | 67, 79, 83 |

At 5,000/s the whole gateway then took 154 to 167 for JSON, 153 to 158 for unary calls, and 136 to 142 for streams. 0.5.0 answered only 3,287 to 3,869 of those 5,000 JSON requests.
The port is still over twice its floor, on a flat profile of Asio, the allocator, copies and reflection. Python's `get` did not change, as gRPC's own call takes most of its 500.

## With the gateway as the limit

Answers a second from a gateway on one core, which was sent about as much as it can take or more. This is not the main job, where the scan is the limit.

| Sent | 0.5.0 | Now |
|---|---|---|
| 16,000 on a stream | 13,458, 13,958, 14,324 | 12,473, 13,193, 16,174 |
| 16,000 unary | 9,749, 12,328, 14,371 | 12,912, 13,929, 15,739 |
| 11,000 JSON | 3,953, 4,419, 4,992 | 10,057, 10,511, 10,623 |

## Choices

**The reader.** We had [once removed](json.md) a reader of our own, since nobody would notice 16 µs. That was wrong for long bodies, which hold a thread that others share.
The new one walks the message's descriptor, so new fields need no code. It never refuses: whatever is not plain goes to protobuf's parser, which stays the only judge of errors. A test gives both 100,000
altered bodies. simdjson was not tried, since the tokeniser is now under a twentieth of the port's time and it would be a new dependency. Nor was a thread for long bodies, which at 1 ms no longer need one.

**Floats.** The first try wrote nine digits through Abseil, whose calls and short copies still took a fifth of the port's time. From 1/8 up, eight decimals identify a float, and fit one word.
All 247 million floats up to 10^8 read back exactly, both directly and through a double. Others take `to_chars`. A score may now have a digit or two more than it needs.

**Groups.** Waiting adds 1 ms to the median at these rates, up to 1 ms to p99, and nothing to the median at 300/s. It first seemed useless: 136 fell to 124 for JSON, and unary calls gained nothing.
But `genpin load` sends in ticks of 1 ms, so its calls came in groups already. The table's rows have that tick removed, as with independent callers. Streams' batches do not wait, so the main job's latency is unchanged.
These rows are from before the gap between batches grew with a frame's round trip. Where that takes 8 ms or more, the gap is already 1 ms, and this rule adds nothing.

## A second profile, on Zen 5

A gateway on one core, near its limit, under `perf`. Single runs.

| | Port, µs | The rest, µs | Of the port's time |
|---|---|---|---|
| Stream, 15,000/s | 7.3 | 46 | Kernel 65%, mostly switching and waking; protobuf 5%; copies 5% |
| Unary, 12,000/s | 12.7 | 45 | Kernel 37%; nghttp2 18%; allocator 14% |
| JSON, 8,000/s | 41.5 | 49 | Kernel 44%; writing numbers 16% |

With two cores and 8,000/s a stream's port takes 20 µs, since it then sleeps and wakes for every few requests. So only JSON's numbers were worth changing.

| Writing an answer of 200 items, µs | Before | After |
|---|---|---|
| Digits from a table of 1,000 triples, inlined and without recursion | 5.7 | 2.3 |
| Also eleven fixed decimals from 2^-13 to 1/8, on such scores and 63-bit ids | 8.8 | 2.1 |

All 348 million floats from 2^-14 to 2·10^8 read back exactly, directly and through a double. The whole port took 39.0, 41.7 and 49.5 µs before, and 35.4, 47.2 and 37.3 after, in turn, so the gain is within that noise.

Not done: reading a body takes 2 to 3 µs. Asio's wait makes one `epoll_ctl` for each read, which is 1 to 3% of a port. Writing answers from the thread that merges them would save a wake-up for each group, but needs a lock around nghttp2.
