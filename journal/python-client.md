# The Python client

## One set of rules for two clients

The deadline rule is a safety rule: a client that accepts an answer more than a second after it asked can receive
a retired generation. It must not exist twice and drift.

| Option | Outcome |
|---|---|
| Two independent clients | Retries, balancing and the deadline are written twice. Not built. |
| asyncio only, with the blocking client driving it on a thread | One copy, but a hidden thread and event loop in every forking web worker. Not built. |
| An `Exchange` that does no I/O, and two ten-line loops that feed it | Chosen. The same tests run against both. |

gRPC's own deadline is not enough. It is checked when the bytes arrive, and a process can be paused between then
and the moment the caller gets the answer. So `Exchange.receive` checks again, on `CLOCK_BOOTTIME`.

## A stream for each group

`get_many` opens a stream for each 256 requests rather than keeping one open. The stream's gRPC deadline is then
the requests' deadline, and there is no reader thread or tag table to keep alive through reconnections.

## Retries

- The first version retried `FAILED_PRECONDITION`, expecting it for `min_generation`. Gateways answer
  `UNAVAILABLE`, so that branch was dead, and a gateway that was merely behind was passed over as if it were down.
  A refusal's [reason](one-name.md) now tells them apart.
- An attempt that gets the whole timeout lets a paused gateway use it up, with no time left
  for a retry. Halving every timeout would double the load from callers with 40 ms budgets just when the cluster
  is slow. So a gateway is given up only after 0.5 s of silence, and only if another is listed.
