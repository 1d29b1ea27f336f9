# Faults found by a second check

A second client and checker were written from the contract alone, with no code from `tools/harness`, and run against
a real cluster under kills, pauses, bad disks, restores of etcd and outages of the store. The code was also read
against what etcd, S3, gRPC and ONNX Runtime document. No answer was mixed, stale or under the recall floor. These
were found. [fault-tests.md](fault-tests.md) is about the project's own fault tests.

## One bad request could end a whole stream

A refusal quotes the first 64 bytes of a feature's name, and the cut could fall inside a character. Protobuf writes
such a string, but its readers refuse the whole message. So the client lost its stream with every other user's request
on it, and a retry would have done the same at the next gateway. The gateway itself parses a batch again when it has
waited past its deadline, and would have aborted there. That last part was read, not run.

The kind is foreign bytes in a protobuf string. A node's problem can quote a path or a proxy's error page, and the
controller takes a node whose status it cannot parse for lost. Refusals, gRPC statuses and problems now pass through
`ValidUtf8`. Mending only the cut would have left the problems. Tests: `tests/test_api.py` and
`src/node/own_status_test.cc`.

## S3's 409 was taken for an outage

S3 may answer one of two conditional writes to a key with `409 ConditionalRequestConflict` instead of 412, and asks for
a retry. The SDK does not retry it, and no run against SeaweedFS had shown it. Two publishers or takedowns at once could
thus have failed with "unavailable" rather than take the next number, though without harm. Reading 409 as "exists" would
be wrong, since the other write may yet fail, and a marker would then count as written. The client now retries until
it gets 200 or 412, four times at most. Test: `src/store/s3_store_test.cc`, against a scripted server.

## A third check

Another client and checker, with catalogs of their own, were written after the second index format. They found the
[mixed lists](mixed-lists.md), [refusals behind a paused shard](tail-and-overload.md#a-silent-shard-is-not-load), and that `cluster up` skipped a node that
was still dying. On 14 machines (commit 3317c61), no promise broke in 193,714 judged answers, through partitions, power losses, clock jumps and a replaced machine.
After the fixes (614496e), 343,072 answers on one machine broke none. In one of 35,000 pairs a short answer was not the head of the answer for 200, and we did not find why.

## A fourth check

A new client, checker, tower and catalog (50,000 items) were written for rows, sets and the circular scan. Five clusters on one machine lost zones, sets, gateways,
controllers and etcd, had replies delayed, were joined, drained, recut, resharded and flooded, all amid rollouts and takedowns. At eb0a383 no promise broke in 188,812
answers, each judged by brute force, and the worst recall was 1.0. Each check also caught a doctored record.

| Seen | Cause | Outcome |
|---|---|---|
| In 461 of 6,340 pairs of equal requests the user vectors differed, though no head did. An earlier run's largest difference was 2.6e-7 of the length. | A float32 tower rounds differently from batch to batch. This may explain the third check's pair. | The docs promise the head only for one user vector. |
| A gateway cut off from etcd refused for 6 s after a commit. | It cannot hear of a staged generation, and fetches without an order only after 12 s with no word from a controller. | Safe, and now in the docs. The check had wrongly demanded answers. |
| Answers stayed complete with a set's listed members killed. | Another set had restarted so often that replicas were changing sets, and two live ones held the shards. | The check was wrong, and now asks who else holds a shard. |

## The same check on 794f68c

No answer of 186,883 was mixed, stale, wrongly flagged or under the recall floor. Two things failed.

- **One answer lacked four shards that had a live copy.** There was one copy of each shard, and the gateway had been paused through a join and a drain. It answered 3 ms after it woke, probably before its list of
  replicas had caught up. The answer named the shards. This is not mended.
- One scenario did not end: the script waited for a further commit when the one it wanted had already come. With the script mended, that scenario passed.

A run before it had also stopped at the new `rolled-back` hold, which the script now accepts.
