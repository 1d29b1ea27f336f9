# Where a gateway's CPU goes on a feed

At 2M items a gateway took 1,390 µs an answer, of which planning and merging were under half. This entry is about the rest, and about the network's work on the same cores.

## On separate machines

These are 14 gateways of four Zen 3 cores before 16 sets, at 40M items, with 09ee04f4. The hosts stole 6 to 15%. The profile is of one gateway that answered 850 requests a second and refused as many.

| Thread | Share of the busy time | What it does |
|---|---|---|
| Workers | 43% | Planning, and most merges |
| The tunnel | 31% | Not ours, but it follows our packets |
| The lane | 16% | Frames, and some merges |
| gRPC | 5% | Reading, parsing, admission and writing |
| The tower's processes | 4% | |

| Offered a second | Frames a second, each gateway | Packets a second, in all | MB a second, in all | Cores outside the gateways' processes |
|---|---|---|---|---|
| 3,000 | 3,100 | 107,000 | 330 | 9.2 |
| 8,000 | 4,600 | 177,000 | 700 | 11.8 |
| 16,000 | 4,500 | 181,000 | 830 | 12.9 |
| 12,000, with longer queues | 4,800 | 192,000 | 1,175 | 13.4 |
| 25,000, likewise | 5,500 | 226,000 | 1,410 | 14.7 |

**A gateway sends about as many frames at any load,** since a batch leaves every 3.2 ms. At 5,500 a second the tunnel and the lane take about 1.1 cores, or 200 µs a frame.
A packet takes 65 to 85 µs on average. One more takes about 25, and a byte 2.4 ns, but those two are fitted to three of these rows, and are rough.

## Step by step

This is 3aa189cd at 2M items, with 16 replica processes on the gateway's four Zen 5 cores, and a load average of 100. Every step finds its caches cold, so read the times as shares.
A request had 5.3 frames, and a client's message about one request. System calls and allocations were counted in another run, and are scaled to that.

| Step | µs | In the kernel | Bytes | System calls | Allocations | The least, µs | By what count |
|---|---|---|---|---|---|---|---|
| gRPC in, parsing and admission | 165 | 70 | 16 kB | 4 | 20 | 10 | One read, and two copies |
| The tower, at both ends | 180 | 70 | 4 kB | 4 | | 15 | 630 lines of its table, and 330 kB of weights for each group |
| Selections and the flight | 65 | 20 | | 1 | 60, with planning | 5 | Seven hashes of strings |
| Planning and merging | 520 | 30 | | 1.5 | | | Not this entry's subject |
| Joining rounds, and making frames | 65 | | 26 kB | | 125, with the replies | 5 | One copy |
| Sending them | 190 | 190 | | 5.3 | | 50 | 10 µs each. Here it includes waking the replica. |
| Sleeping, receiving and checking replies | 145 | 75 | 70 kB | 18 | | 35 | One read each, and one copy |
| Decoding hits | 22 | | | | | 10 | 3 ns each |
| The response, and gRPC out | 55 | 25 | 10 kB | 1 | | 10 | One write, and two copies |

Threads switched eight times for each request. Outside planning, no function of ours took over 2%, and the allocator 7% in all.

## What changed

| Change | What it gains by itself |
|---|---|
| [Packed hits](packed-hits.md) | Replies of 50 kB in place of 70 |
| [The shard guide](shard-guide.md) | A look-up takes 6.5 frames in place of 16 |
| **A small tower multiplies its rows where they lie.** It used to copy them into floats first, 160 kB for the mean history. A history of about 1,000 views outgrew the evaluator's memory, and went to ONNX Runtime. | In three alternated pairs of runs, the towers' processes took 225, 181 and 187 µs a request before, and 165, 150 and 135 after. |
| **One word rules most ids out of the takedowns** (`IdMarks`), and the search of the sample spares its leaders a pass | With 18,000 takedowns, in 11 alternated turns of `ladder_lab` on AVX2: planning takes 0.95 of its time at 2M and 0.94 at 40M, and merging 0.93. The hits are the same. Without their prefetch the marks gained 4% of the merge. A takedown takes two more bytes. |

The search of the sample was left alone. A query makes 1.6 searches of 2,300 rows at 2M, and 1.3 of 3,700 at 40M, and they wait for memory.

`genpin load --vary` took 170 to 300 µs for each request that was answered, so 4,000 a second need about one core. On separate Zen 3 machines, 3,100 a second took 0.84 of their four cores, with the tunnel.

## On separate machines again

This is 9c2eeb97, with packed hits and the shard guide, but not the marks. The 14 gateways were Zen 4 and the traffic was another, so it does not measure those changes. The hosts stole 13% of the gateways' time.

| Answered a second | Frames a second, each gateway | µs an answer, in the process | On the machine | Replies, kB an answer | Gateways idle | Replicas idle |
|---|---|---|---|---|---|---|
| 12,450 | 4,800 | 1,390 | 2,300 | 47 | 35% | 22% |
| 14,200, of 25,000 | 4,700 | 1,350 | 2,170 | 47 | 31% | 19% |

One more answer should cost about 1 ms, since the frames do not grow. So 25,000 a second would take some 42 of the 56 cores, beside the 7.5 that were stolen. That is worked out from two rows, and is rough.

## What stands in the way

The steps above are about six times their least, and what binds is the number of frames. It is 16 for each batch, so only longer waits or fewer gateways lower it.

| Option | Its gain, by the profile | Why it was not built |
|---|---|---|
| Twice the time between batches | Half a core of four | It adds 1.6 ms to the mean. And a gateway uses eight or nine copies in turn, so a link would idle for over 40 ms, after which Linux acknowledges each reply with a packet of its own. |
| Planning each request as it comes, and gathering only the frames | About 1 ms, which could go to a longer gap | Groups of one cost more in the tower and in wake-ups. |
| Sleeping on one unanswered frame of each round, which wakes the lane 3.4 times in place of 16 | 2% | Hedges and the choice of copies go by when each reply is read. |
| One read for a frame's header and body | Under 1% | A buffer for each link is cold, and Asio's reads cannot share one. |
| Fewer copies of a request and its response | Under 1% | |
| The small towers in the gateway's own process | About 3% | A tower's fault would end the gateway. |

The first of them should follow the gateway's load, once replicas are cheap enough for gateways to limit a fleet. On those machines the replicas were full at half of the target.
