# Which JSON code is ours

The gateway's HTTP API and the request files had a reader of our own: 200 lines on Boost.JSON's events, which took plain
input and handed all else to protobuf. That made two parsers of untrusted input, and a test to keep them equal. Responses
had a 60-line writer. A review asked whether users would notice either.

`experiments/json_cost` on the reference workload's `requests.jsonl` (200,000 lines, 290 MB), on 8 cores of a shared
machine. Each figure is the range of two runs; a third, at a load of 17, was up to twice as slow for both readers. Our reader
is in the commit "Time our JSON code beside protobuf's".

| | Ours | Protobuf |
|---|---|---|
| Read a request | 2.4 to 2.6 µs | 18.5 to 19.0 |
| Read a response of 200 items | 9.7 to 10.3 µs | 73 to 77 |
| Load the file | 0.75 to 0.84 s | 1.3 to 1.4 |
| Write a response of 200 items | 7.2 to 7.8 µs | 43 to 47 |

**The reader went,** until [long bodies brought one back](interfaces.md). It saved a gateway 16 µs on an HTTP request, and half a second on a large file. Callers that count
microseconds use gRPC. The price is paid mostly by `genpin load --http`, which spends 65 µs more on each answer.

**The writer stays.** It saves 37 µs on each answer, over twice what the reader did in a third of the code.
It reads no input, and a test has protobuf read its output back bit for bit.

Requests in Parquet are turned into JSON row by row and go through the same parser. Filling messages from columns would be
faster, but would be a second grammar to extend with each new field.
