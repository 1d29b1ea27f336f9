# What 0.8.0's features cost through each interface

We looked for an interface that is many times slower than another, a cost that grows faster than its input, and a legal request that cannot be answered in its second.
`experiments/frontend/features.py` (seed 3430) defines the requests. All figures are from five cores of a crowded Emerald Rapids machine, which the caller and all nodes shared. So only factors of two mean something.

## Requests, before the changes

The package of b0088471 served 300,000 items with 64 attributes from four replicas. Cells are the median wait in ms of nine calls, or of three commands. The CPU is that of a gRPC call.
The gRPC and JSON columns leave out the caller's encoding, and JSON its decoding too. A command takes about 60 ms to start.

| Request | gRPC | JSON | Python | `query` | `explain` | `load` | Gateway's CPU | Replicas' CPU |
|---|---|---|---|---|---|---|---|---|
| plain | 2.2 | 1.8 | 1.8 | 83.9 | 97.5 | 2.7 | 0.8 | 1.2 |
| 2000 items | 2.1 | 2.2 | 2.2 | 88.7 | 82.8 | 3.5 | 0.8 | 1.1 |
| generation, timing | 1.8 | 1.8 | 1.9 | 91.0 | 100.8 | 2.4 | 0.6 | 0.8 |
| 3 sources | 2.7 | 3.4 | 2.8 | 94.9 | 68.1 | 4.5 | 0.9 | 1.5 |
| 8 sources | 9.6 | 9.7 | 8.5 | 93.8 | 100.0 | 10.6 | 3.5 | 8.5 |
| 8 sources, few values | 58.4 | 65.2 | 55.8 | 140.2 | 159.8 | 65.0 | 23.1 | 55.5 |
| 8 sources, long filter | 41.6 | 43.1 | 45.4 | too long | 139.3 | 38.7 | 17.0 | 40.2 |
| 2 branches | 1.8 | 1.5 | 1.8 | 115.3 | 77.6 | 3.1 | 0.7 | 1.0 |
| 12 branches | 4.8 | 3.7 | 5.2 | 78.4 | 78.0 | 6.1 | 1.2 | 3.6 |
| 120 branches | 13.9 | 13.9 | 23.9 | too long | 107.2 | 15.6 | 3.5 | 12.4 |
| 255 list branches | 5.0 | 5.3 | 10.4 | 91.8 | 98.6 | 8.0 | 1.5 | 5.8 |
| 50000 ints | 6.3 | 9.8 | 12.5 | too long | 84.7 | 7.2 | 3.0 | 3.0 |
| 50000 strings | 13.1 | 22.3 | 25.6 | too long | 162.9 | 25.7 | 9.8 | 2.6 |
| 50000 accents | 19.3 | 63.9 | 26.0 | too long | 153.0 | 23.9 | 11.9 | 3.1 |
| seen and an accent | 2.4 | 9.9 | 4.5 | too long | 95.7 | 4.9 | 1.0 | 2.1 |
| seen | 3.7 | 5.3 | 5.1 | too long | 99.2 | 5.5 | 1.8 | 2.6 |
| 1 boost | 1.8 | 1.9 | 2.2 | 92.3 | 93.9 | 3.2 | 0.7 | 1.2 |
| 4 boosts | 3.4 | 3.4 | 3.3 | 82.4 | 140.4 | 4.1 | 1.2 | 3.8 |
| 36 boosts | 56.8 | 49.5 | 64.7 | too long | 136.0 | 61.4 | 10.9 | 131.9 |
| 3 attributes | 2.1 | 1.8 | 2.3 | 59.4 | 80.6 | 3.0 | 0.9 | 1.2 |
| 64 attributes | 4.0 | 4.6 | 13.5 | 92.5 | 74.9 | 6.2 | 1.7 | 1.6 |
| 64 attributes of 2000 | 36.3 | 42.3 | 144.5 | 480.5 | 125.6 | 53.8 | 16.7 | 9.7 |

With 2M items on one replica:

| Request | gRPC | JSON | Python | `query` | `explain` | `load` | Gateway's CPU | Replicas' CPU |
|---|---|---|---|---|---|---|---|---|
| plain | 2.0 | 1.9 | 2.1 | 57.6 | 63.8 | 2.7 | 0.6 | 3.0 |
| 3 sources | 4.7 | 3.9 | 3.9 | 79.2 | 70.4 | 6.0 | 1.0 | 10.5 |
| 8 sources | 12.2 | 12.0 | 12.1 | 85.6 | 87.1 | 9.8 | 3.1 | 23.7 |
| 8 sources, few values | 16.0 | 16.2 | 16.7 | 78.6 | 84.4 | 17.0 | 4.2 | 43.3 |
| 8 sources, long filter | 28.8 | 30.0 | 33.5 | too long | 106.1 | 27.8 | 13.2 | 45.2 |
| 12 branches | 4.0 | 3.7 | 4.3 | 63.8 | 58.7 | 5.1 | 1.1 | 6.6 |
| 120 branches | 39.5 | 44.4 | 48.9 | too long | 113.9 | 31.6 | 4.2 | 88.5 |
| 255 list branches | 8.4 | 7.0 | 11.0 | 61.1 | 66.5 | 10.6 | 2.9 | 23.0 |
| 1 boost | 2.2 | 2.2 | 2.4 | 67.0 | 76.9 | 3.6 | 0.7 | 3.1 |
| 4 boosts | 5.3 | 4.9 | 6.5 | 83.6 | 100.7 | 7.7 | 1.4 | 9.6 |
| 36 boosts | 185.0 | 175.5 | 195.2 | too long | 401.9 | 337.9, some too late | 24.3 | 680.2 |
| 250 whens | 34.1 | 30.5 | 38.8 | 103.1 | 173.3 | 23.4 | 8.2 | 68.4 |
| 250 ranges | 17.7 | 16.9 | 21.3 | 91.4 | 95.5 | 14.6 | 4.4 | 42.3 |
| 250 ranges, 8 sources | 121.9 | 132.5 | 138.8 | 217.6 | 191.1 | 145.4 | 50.1 | 295.6 |
| strong boost | 4.6 | 4.4 | 4.1 | 79.1 | 177.6 | 5.3 | 1.3 | 6.0 |
| 64 attributes of 2000 | 73.3 | 77.7 | 169.7 | 461.1 | 181.7 | 67.1 | 21.9 | 34.5 |

## Commands and writes, before the changes

Single runs, in seconds. About 7 s of each takedown, change and publish are its fence.

| Work | Small | Large |
|---|---|---|
| `takedown add`: 1 id on a list of 4M, and 2M ids | 7.0 | 10.4 |
| `Writer.take_down`, the same | 6.9 | 37.3 |
| `items set`: two columns of 300,000 items | | 7.4 |
| `Writer.set_attributes`, the same | | 41.4 |
| `publish EXPORT_DIR`: 300,000 and 2M items, with 64 attributes | 16 | 49 |
| `backup`: 0.4 and 2.4 GB, from the page cache | 1.4 | 2.8 |

## The gaps, and each change alone

Old and new took three turns, except for the takedown, which has one run of each.

| Gap | Change | Measure | Before | After |
|---|---|---|---|---|
| One escape sent a whole JSON body to protobuf's parser ([B3430](bugs/B3430-an-escape-slowed-a-json-body.md)) | The plain reader joins a string's parts | Gateway's CPU ms, "seen and an accent" | 5.6, 6.2, 7.4 | 1.7, 2.1, 1.8 |
| | | "50000 accents" | 45, 32, 38 | 19, 17, 16 |
| So did a key of a log's own, in a file of requests | It skips those where they are allowed | User CPU s of `load` for 100,000 lines | 4.0, 4.0, 4.4 | 0.8, 0.8, 0.9 |
| Python visited each returned value | Protobuf merges a column | Caller's CPU ms, "64 attributes" | 17.5, 12.3, 18.3 | 3.1, 3.0, 3.7 |
| | | "3 attributes" | 2.0, 1.3, 1.5 | 0.8, 0.9, 1.0 |
| Each 4 MB of a takedown waited out a fence of its own ([B3432](bugs/B3432-a-long-takedown-waited-for-each-message.md)) | All go at once | s for 2M ids | 37.3 | 14.6 |
| So did each of a change ([B3435](bugs/B3435-a-long-change-waited-for-each-message.md)) | Four go at once | s for 300,000 items, with the next row | 42.9, 41.2, 41.1 | 19.2, 18.9, 18.2 |
| Each cell took the general path | Plain numbers skip it | The caller's CPU s of that | 6.6, 5.5, 5.3 | 3.4, 3.4, 3.0 |

Ways to decode a column of 2,000 values in Python, in ns a value:

| Way | Integers | Strings |
|---|---|---|
| Visit each value, as before | 676 | 442 |
| Visit each, knowing the column's type | 303 | |
| Serialise each, join the bytes and parse them as one value | 304 | 293 |
| Parse the column as a message whose `values` is not repeated (chosen) | 71 | 85 |

Merging loses where each value ends. So a column of lists, or one in which an item has no value, still takes the first way.

## Left as it is

- **A page at the limits of its boosts uses most of its second.** With the replica of 2M items held to one core, "36 boosts" took 581 ms and its `explain` 879. At 5 a second some were too late.
  That is 140 plain requests' worth of the replica's CPU. We did not find out how much of it is the strength of eight boosts together, and how much their `when` lists.
- **Sources do not share the work of the request's filter.** "250 ranges" costs the gateway 4 ms and the replica 42, and with 8 sources 50 and 296.
- **`query` takes no list of over 128 KiB,** which is Linux's limit for one argument. `explain --request FILE --json` sends such a request, and prints its answer.
- **`query` prints 128,000 values in about 0.4 s.**
- **`set_attributes` is still 2.5 times slower than `items set`,** and takes a fence for every four messages. A change that repeats an id takes one for each.

## Bad input, and files as users save them

43 bad requests went through JSON, `query` and `load`, and 28 through Python. None crashed anything. One message hid its cause ([B3434](bugs/B3434-an-empty-either-was-an-unknown-attribute.md)), and one remedy was refused ([B3433](bugs/B3433-publish-refused-its-own-remedy.md)).
`load` ignores a misspelt key, as it does any unknown one. A boost without a weight adds nothing, since proto3 cannot tell it from a weight of 0.

Attributes, schemas, id lists, requests, histories, `as_of.txt` and `training_run.txt` were saved in 247 ways, such as with other line ends, separators and spellings of numbers. Each was read, or refused with its cause, and we saw no misreading.
For the attributes we compared types and counts, and for 30 of the 73 also the values that a cluster returned.
A wrong guess: we first compared the shards' bytes, but two builds of the same input differ.
