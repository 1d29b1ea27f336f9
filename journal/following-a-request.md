# Following one slow request

## The problem

The metrics tell where the slowest hundredth of all requests spends its time. A caller with one slow request in a trace could learn nothing of it, and neither could the operator.

**The invariant:** a request's steps add up to its time in the gateway, and the log holds nothing that a user or a caller wrote but a well-formed `traceparent`.

## Where the times come from

| Option | |
|---|---|
| Reuse the metrics' `Journey` | It is complete only after the merge, when the answers have left. It also counts the wait for a silent shard as `network`, which would blame a replica that answered at once. |
| Note times only for requests that ask | Nobody knows beforehand which request will be slow. A request can also become slow after its search, while its attributes are looked up. |
| **One `Trail` for each round, which its requests share** | One allocation a round, and for each request a shared pointer and a comparison. The steps are worked out only for a request that asks or is logged. |

A trail holds instants rather than durations, and each step runs from one to the next. So they add up by construction, and whatever came before the search or after it is in `gather` or `merge`.
The cost for plain requests is counted above, and was not measured.

## The log

Under overload every request is slow, so the log takes 20 lines at once and then one a second. It counts the lines that it skips. It is the node's ordinary log, which never blocks a worker, and which teams collect already.
A ring in memory behind an HTTP path would keep more, but would be lost with the gateway, and need its own access control.

A refusal's message is left out, since it may quote a request. A `traceparent` is kept only if it has the standard's form, so it cannot carry text into the log.

## Limits

- The time ends when the answer is handed to its connection. A client that reads slowly does not show.
- A replica that never replies is not named. Its cost shows as `hedge` or `missing_shards`.
- A request that is refused before it is parsed, or whose answer is withheld at the port, is not logged.
- `traceparent` belongs to a call, and our clients send many requests on one stream. One for each request would need a field in the request.
