# Keeping requests out of what is stored and shown

## The problem

A search of a cluster's directory for the sample's e-mail addresses found them in the manifest, in the store and on every node. The tower did not even read that feature.
We then followed every path from a request to a store, a disk, a log, etcd, a metric or a page.

| Path | What leaked | Now |
|---|---|---|
| The manifest's known answers | Eight users' weights and features, and others' newest views | Requests are made up from catalog ids. Features that the tower reads are 0 or 1. |
| ONNX Runtime's errors, into a trial's hold, a heartbeat's example and the output of `publish` | The id or string that a node failed on | Scrubbed in the tower's own process, so no caller ever has them |
| A refusal that names a feature | A key that the client chose | The client gets it. The heartbeat's example blanks it. |
| Errors in the sample file | The value that did not parse | The line, the place and the kind of error |
| Core files | Every request in memory | `RLIMIT_CORE` is 0. |

Metrics have only fixed labels, and errors in a JSON body go to their client alone. The manifest keeps the sample's hit counts and a map from the covariance of its vectors.
Those are sums over all users, and say more about each one the smaller the sample is.

## Options for the known answers

| Option | Verdict |
|---|---|
| Drop the features that the tower does not read | Leaves those that it does, such as a user's id. |
| Mix features between users, as the views were | A single value is still somebody's. |
| Hash the requests | A gateway must run them. |
| **Make them up** | Chosen. The format stays, so earlier gateways check them as before. A tower that fails on 0 and on 1 gets no known answers, and only its checksums. |

## Options for errors

| Option | Verdict |
|---|---|
| Remove the request's own values from the text | Misses derived ones: a hashed id, or a string in lower case. |
| A full text for the client, and a safe one for the rest | Every new reader of a status would have to choose rightly, and clients log their errors too. |
| Only the failed node | Safe, but "out of bounds" is most of the diagnosis. |
| **The node, and the cause with `#` for each number** | Chosen. Without string inputs, a request can reach the text only as numbers. With them, the cause goes. |

A request that succeeds runs none of this.
