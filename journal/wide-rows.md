# What a frame costs in a wide row

## The problem

At 40M items a round takes 16 to 32 frames, and with 192 processes on one machine 64. We had put a frame at 100 µs for both ends.
With 16 sets on 48 processes and seven Zen 5 cores, at 3,000/s, it took 55 µs in the gateway's lane, and 140 in the replica's thread for frames alone. The replica switched 7.6 times for it.
On separate virtual machines each packet costs another 65 µs at each end.

## Answering from the scanning thread

A scanning thread posted its answer to the thread for frames. That woke, often on the same core and while the poster still held Asio's lock, slept on the lock, and woke again to write.
Now any thread may send on a channel. If nothing is queued it writes at once, and the loop gets only what the socket would not take. Under TLS the loop still writes everything.

| For each frame, medians of three | Before | After |
|---|---|---|
| Switches in the replica | 7.6 | 4.0 |
| Its thread for frames, µs | 154 | 81 |
| The replicas' µs a request | 1,554 | 1,409 |
| p50, ms | 18.7 | 11.1 |

The two series ran one after the other on a crowded machine, so only the switches are sure.

## Spacing batches

Frames cost by the batch, and a gateway began one every 60 µs for each frame of a round, or every eighth of its patience. So four cores could send up to 16,000 frames a second, which would take three of them on a virtual network.
Now a frame counts 800 µs, divided by the gateway's cores, up to half a patience. A quick network therefore waits no longer than before, and a swamped one gets fewer packets.
**This was worked out and not measured.** A run of the earlier rule on 16 sets sent only 5,700 frames a second from each gateway, at 2,500 requests/s and with rounds of 20 ms, so the gain there would be small.

Where replicas share their cores, it was measured. These are 192 processes on 32 Zen 3 cores at 6,500/s, in two windows of 0.9 s each:

| Between batches | Gateway, µs | Idle cores | p50 and p99, ms |
|---|---|---|---|
| 4 ms, as it was | 402 | 8.9 | 14.8, 34 |
| **6 ms** | 324 | 12.5 | 14.6, 28 |
| 8 ms | 289 | 14.2 | 16.2, 27 |
| 6 ms on one lane in place of four | 330 | 12.1 | 18.1, 127 |

## Not built

| Option | Why not |
|---|---|
| Queries in 16 bits | The network's cost followed packets and not bytes, and scores would move by about the checker's tolerance for ties. |
| Replicas that pass a frame on to others | As many packets in all, and a further hop in the tail |
| Suppressing TCP's acknowledgements | On busy links they were a fifth of the packets. On a link that waits over 40 ms between frames they should be a third or more, which was not measured. |
| Preparing each query once, at the gateway | The lists' scores and a rotation take about 7 µs a query in each of 16 replicas, but the scores are larger than the query. |
