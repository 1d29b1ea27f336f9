# Running small towers without ONNX Runtime

## The problem

The reference tower needs about 3 µs of look-ups and arithmetic, and took 35 to 47 in a serving gateway on Zen 5: a quarter of a request's cost there, and a third on Zen 3.
Its profile was flat. Each request has a run of its own, with 14 operators, and the scan has emptied the caches since the last group, so the runtime's own code comes from memory.

## Options

| Option | Outcome |
|---|---|
| Padded batches | Rejected before. They give up the proof that users never mix ([tower-processes](tower-processes.md)). |
| Cutting the graph after its pooling, and batching the dense layers | Not built. Nine operators and the run's own overhead would stay for each request. |
| Fusing operators into custom ones | Not built, for the same overhead, and each pattern would need a rule. |
| Running our own evaluator in the gateway's workers | Not built. It would also save the two switches of a call, but the tables would have to be shared, and a bug would end the gateway. |
| **Our own evaluator in the tower's process** | Built, as `tower/direct/`. It still runs one request at a time, under the same limits. |

It is a second implementation of some operators, which we otherwise avoid. These keep it from ever deciding anything:

- ONNX Runtime loads every graph first, and alone says whether it is sound.
- An unknown operator, attribute or type leaves the whole graph to the runtime. So do weights of over 2 MiB besides the tables.
- A run that meets anything unusual starts again in the runtime: an index out of range, an empty tensor, a product of over four rows, 512 KiB of tensors, or a result that is not finite. So every error is the runtime's.
- A test compares the two on 1,800 random graphs, and the checker runs each tower in ONNX Runtime.

Transformers and recurrent towers gain nothing. Their time is arithmetic.

## Figures

Two gateways took turns on the same replicas, on seven crowded Zen 5 cores, with 2M items at 6,000/s. The towers' processes took 19.3 µs a request (19.0 to 20.1 in three runs) in place of 34.7 (30.9 to 39.1).
Asking for the table's rows with `prefetcht0`, not `prefetcht1`, then cut the look-ups from 5.9 µs to 2.1 in single profiles. What is left is 4.5 µs of dense layers, whose weights come from memory for each group, and 6 in the kernel.

Long histories later made the copy of the rows the dearest part, and [it is now spared](gateway-costs.md#what-changed).

## A wrong guess

The first version gained nothing. We had taken the reference table for float16, and it is int8, so the whole graph went to the runtime.
