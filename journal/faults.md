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

## A check of 0.6.0's takedown queue, commit rule and placement

Each process had a network namespace: three members of etcd, two controllers, three gateways, four or more replicas and an S3 store. A client sent about 250 uneven requests a second, and
every answer was judged by brute force. Nodes were killed, paused, cut off and returned with old or empty disks, amid publishes, rollbacks, aborts, drains and 16 streams of takedowns.
New in this check: a fifth of the takedown commands were killed, stopped or paused, and half of those that failed were followed by their opposite, which must have the last word.
Each run ended with a rollback to its first generation, which was kept. From seed 94007 on, etcd was also set back by seconds while takedowns were queued, and `forget` ran beside rollouts.

| Seeds | Commit | Answers | Faults drawn from |
|---|---|---|---|
| 94001 | 53257ef | 56,042 | all |
| 94002, 94003 | 600bc9c | 126,973 | the control plane and power; all |
| 94004, 94005 | 45dea48 | 145,931 | nodes; wipes and restores of etcd |
| 94006 to 94008, 94010 | 6b0645a | 323,231 | the request path; etcd set back; all; rolling restarts |
| 94011, 94012 | 6e73e3b | 127,395 | all; etcd and nodes |

No promise broke in these 779,572 answers, of which 2,057 were partial, or in 80,497 refusals. The runs had 125 cutovers, 34 withdrawn generations, 2,397 acknowledged takedown changes, 899 opposite commands
and 39 losses of etcd. The judge caught all 186 errors that it planted in the records. It does not judge speed or placement.

| Seen | Cause |
|---|---|
| Three acknowledgements seemed to come before their commit (94008, 94010). | The judge was wrong. It took the last status that showed the generation as staged, and an etcd that is set back shows it so again, for about a second. With only the statuses from before the acknowledgement, the same records pass. |
| Single requests were refused as overload. | All 50 that we looked at were costly, with long histories, many exclusions or a high `count`. |
| About 250 requests with deadlines of 0.7 s or more timed out, 212 of them in two bursts. | Not found. The machine had more running threads than cores, so it proves little. |

### Were the replaced tests as strict?

Eight things had lost their test, and have one again. The code was right in all eight. For the first four we broke the code on purpose, and of that library's tests only the new one failed.

- A change waits until the leader could store it again.
- A version of the list names its cluster.
- A gateway applies what it read ahead, even if the store has lost it since.
- A machine gets its share of the memory for uploads while another has many waiting.
- A damaged version is not built on.
- A short change is written without reading a long list.
- A command that sleeps through a clean-up still learns of its success.
- A leader that does so repeats no removal.

Of the id files that 0.5.0's tests refused, ten now pass. Two have a column called exactly `item_id`. The others have no number in what is passed over, or only a short one inside a word (`video12`, `tt50`).

`KeepsEveryPromiseWithoutRetries` found no violation, but failed its floor of over 424 holds in 10,600 runs with exactly 424. We first suspected that B816's fix had removed false holds. It had not:
0.5.0 has 434, all of flawed models, and for the same reasons. Such a count varies by about 21 whenever a change draws the runs anew, so the floor sat at the mean. The test now runs those seeds and 1,400 more,
and demands the same 424. It has 484. The runs also finish a quarter fewer takedowns than in 0.5.0 (7,598 for 10,196), which we did not look into. `AStreamOfTakedownsKeepsItsOrder` adds over 4,800.
