# Mending ONNX Runtime

The guards against crashes, in the second half of this entry, are deleted. Commit 452f2cb is the last with their code.

## The problem

In ONNX Runtime 1.24.2, an `RNN` that is given a length of 0 reads out of bounds. A tower returned what another request had left
in memory, with no crash and no error. Our guards came from a sweep that saw only crashes, so they could not have covered it.

## Which runtime

| Option | Verdict |
|---|---|
| One more guard | Mends this operator, and leaves every fault that the makers have fixed since |
| conda-forge's build | Ends at 1.24.2 for CPUs |
| Build it from source | Adds a large build to every set-up; not tried |
| **The library in the makers' wheel, 1.32** | Chosen. The checker's Python gets the same version |

The wheel has no headers, so conda-forge's 1.24 package stays for those. Its library has the same soname as the wheel's, and with a
mere link the order of the search path would decide which one runs. The build therefore gives a copy a soname of its own.

**The makers' build reports to them by default.** Its `Privacy.md` says that it sends events over HTTPS on Linux too, and keeps a device id.
Only `ORT_DISABLE_TELEMETRY=1`, set before it starts, stops all of that. The program, the export helper and `./dev`'s Python set it.

## What 1.32 still gets wrong

`experiments/tower_operators/sweep.py` ran 220 small graphs on extreme values. Then 177 of them ran under Valgrind: all with empty tensors, and the
operators that had trusted an index or a length. That finds the `RNN`'s read in 1.24, with the lengths 0, 1 and 2. In 1.32 it found one invalid access, of address 0.

| Input | Operators | End in 1.32 | Now |
|---|---|---|---|
| The least integer over -1 | `Div` | SIGFPE | Refused, at the cost of a [process](tower-processes.md) |
| An empty tensor | `GRU`, `LSTM`, `InstanceNormalization`, `SkipLayerNormalization` | SIGABRT, a null pointer or SIGFPE | The same |
| An empty kernel, a large count | `Conv`, `Loop` | No end | The same |
| An empty tensor | `Einsum` | SIGFPE | Mended, since a feature with no values is a good request |

Every other graph that needed a guard now gets an error or an answer from the runtime. So all nine guards went, with the mend of `OneHot` and the
refusal of `MaxUnpool` and `GroupQueryAttention`.

**Our wrong guess was that the integer mends would only shrink.** The cases of `tests/test_tower_integers.py` ran on the bare runtime, with 100 sets of operands each:

| On 64-bit integers | 1.24 | 1.32 |
|---|---|---|
| `Min`, `Max`, `Clip`, `Sign`, `ReduceMin`, `ReduceMax`, `Mod` with `fmod=1` | Wrong | Exact |
| `Pow`, `Shrink` | Wrong | Wrong |
| `ReduceSum`, `ReduceMean`, `ReduceL1`, and an `Einsum` that sums within one operand | Exact | Wrong in 60 sets: rounded above 2^53 |
| `ReduceProd`, `ReduceSumSquare` | Exact, wrapping around | Wrong in all 100: they saturate |

A tower that hashes ids by a sum of products would have changed its rows with the upgrade. Those six are now worked out again, for 32-bit integers too.
Refusing an integer `Einsum` would be shorter, but would stop stored towers. The code that rewrites graphs went from 958 lines to 463.

## Cost

`experiments/tower_cost` ran 30,000 reference requests (2M items, seed 0) on one thread, 16 at a call. Each figure is the median and range of 12 passes, in four alternated runs,
in CPU µs a request. The machine had about 25 busy threads, so a difference under 1 µs means nothing.

| | 1.24.2 | 1.32 |
|---|---|---|
| In batches, in one process, with the guards | 11.9 (10.9 to 12.8) | 11.7 (8.5 to 12.4) |
| Each request alone, in a child process, with the mends | 31.0 (28.3 to 32.3) | 31.5 (27.0 to 34.6) |

An earlier set of the first row gave 11.9 and 12.5. The reference tower has no operator that was guarded or is mended, so deleting the guards changes nothing for it.

## What is not covered

A sweep is not a proof. Most of Microsoft's operators were not tried, and Valgrind hides AVX-512, so it ran the AVX2 kernels.
With each new runtime, sweep again and run `tests/test_tower_integers.py`.

## The guards for 1.24 (deleted)

### The problem

A tower with `watched / (duration + 1)` on integers published cleanly. One request then raised SIGFPE inside ONNX Runtime
1.24, and the client's retries took it to all three gateways. A run also had no bound on its time or memory.

### What else crashes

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

### Options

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

### Large integers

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

### Wrong guesses

- The first sweep ran in the Python package, a separate build, and missed `RotaryEmbedding`. Only the sweep through our own loader found it.
- The first sweep varied one input of an operator, and so missed inputs that disagree with each other.
- We blamed negative pads for `Pad`, and guarded those. Pads longer than the axis still crashed.
- When `publish` first tried unknown ids, it refused our own example, whose `clamp` is right. The runtime's int64 `Min`, `Max`
  and `Clip` compare the low halves as signed: `Min(4294967295, 2000)` gave 4294967295. Rewriting those three as a comparison and
  a `Where` was not enough.
