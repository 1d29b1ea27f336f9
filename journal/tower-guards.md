# Keeping one request from killing a gateway through its tower

## The problem

A tower with `watched / (duration + 1)` on integers published cleanly. One request then raised SIGFPE inside ONNX Runtime
1.24, and the client's retries took it to all three gateways. A run also had no bound on its time or memory.

## What else crashes

`experiments/tower_operators` feeds extreme values and empty tensors to small graphs, up to 1,500 requests each.

| Input | Operators | End |
|---|---|---|
| A divisor of 0, or the least integer over -1 | `Div`, `Mod` | SIGFPE |
| An empty tensor, as a feature with no values gives | `OneHot`, `Einsum`, `LpNormalization` | SIGFPE |
| | `GatherND`, `RNN`, `GRU`, `LSTM`, `InstanceNormalization` | SIGSEGV or SIGABRT |
| | `DFT`, and Microsoft's `SkipLayerNormalization` and `MultiHeadAttention` | SIGFPE |
| | `ConvTranspose`, `LRN`; `Conv` with an empty kernel | SIGSEGV; no end |
| Two inputs of unequal lengths | `GatherND` with `batch_dims`, the keys and values of `Attention` | SIGFPE, SIGSEGV |
| An index or a length out of range | `Pad` (reflect), `Trilu`, `RotaryEmbedding`, `MaxUnpool`, and Microsoft's `Attention`, `MultiHeadAttention` and `GroupQueryAttention` | The same |
| A large count | `Loop` | No end |

`Range`, `Expand`, `Tile`, `ConstantOfShape` and `TopK` check their arguments, but the first four allocate whatever those ask for.

## Options

| Option | Verdict |
|---|---|
| Refuse graphs in which a request's values reach such an input | Leaves stored towers unsafe, and refuses every GRU and `einsum`. |
| Run the tower in another process | Covers unknown crashes too, but adds a hand-over to a 6 µs step, and a reload after each fatal request. [Measured later](tower-processes.md). |
| Catch the signal | Cannot unwind the runtime, and some crashes corrupt the heap first. [Added later](tower-processes.md), behind the guards. |
| **Insert checking operators when the graph is loaded** | Chosen. It covers stored towers, subgraphs and functions, and the request gets a message. |

ONNX's type inference tells float divisions from integer ones, so that the former keep their fusions. What it cannot
type is guarded. `MaxUnpool` and `GroupQueryAttention` would need their whole shape logic repeated, and are refused.

The first guards on `OneHot` and `Einsum` refused a user with an empty feature, for whom ONNX defines a result. Those two now get a zero in
place of nothing, and their result is cut back to its true shape.

A newer runtime would mend `GatherND`, which was reported fixed in 1.24.3. But the only `onnxruntime-cpp` after 1.24.2 that we could get from
conda-forge was 1.26.0, built for CUDA alone, so we stay on 1.24.2 and guard it.

Time and memory are bounded in the allocator, which every operator calls. The runtime's own `terminate` flag would need a
watching thread, and follows the wall clock, so a paused machine would fail good requests. A loop's body need not allocate, and gets a
guard of its own. Each overrun quarters the time of the call's later runs, down to four times the tower's measured cost, so
that a batch of fatal requests costs little more than one.

With the guards, none of the first 126 graphs crashed, 2 were refused, and the slowest request took 281 ms of CPU.

## Large integers

`tests/test_tower_integers.py` compares the operators that compute on int64 and uint64 with ONNX's reference evaluator.

| Fault of the runtime | Operators | Remedy |
|---|---|---|
| Compares the low halves as signed | `Min`, `Max`, `Clip`, `Sign`, `ReduceMin`, `ReduceMax` | Worked out again |
| Goes through a double | `Mod` with `fmod=1`, `Pow` | Worked out again |
| Goes through a float, or has no whole result | `Shrink`, `ReduceLogSum`, `ReduceLogSumExp` | Refused |

A rewrite into other operators needs the type, which is unknown in a function's body and after any of Microsoft's operators.
So an operator of ours follows the runtime's, sees the type when it runs, and passes other types on. The runtime still checks the
shapes. The evaluator is itself wrong for `ReduceMean` (doubles), `OneHot` out of range and `ScatterElements` with `mul`, where it
overwrites. The runtime's products there are exact.

## Wrong guesses

- The first sweep ran in the Python package, a separate build, and missed `RotaryEmbedding`. Only the sweep through our own loader found it.
- The first sweep varied one input of an operator, and so missed inputs that disagree with each other.
- We blamed negative pads for `Pad`, and guarded those. Pads longer than the axis still crashed.
- When `publish` first tried unknown ids, it refused our own example, whose `clamp` is right. The runtime's int64 `Min`, `Max`
  and `Clip` compare the low halves as signed: `Min(4294967295, 2000)` gave 4294967295. Rewriting those three as a comparison and
  a `Where` was not enough: see below.

## What is not covered

The list is what a sweep found, not a proof: a read out of bounds that does not crash goes unseen, and most of Microsoft's operators were not
tried. One operator is never interrupted, so a product of matrices that fit in memory can overrun the time. Sweep again with each new runtime.
