"""Feeds extreme values to ONNX Runtime's operators, and prints those that crash or hang.

Under `valgrind -q --log-file=DIR/%p`, with `--logs DIR`, it also prints those that touch stray memory.
With `--towers DIR` it writes each case as a tower instead, for `main.cc` to run as a gateway would.
"""

import argparse
import itertools
import json
import mmap
import os
import re
import resource
import signal
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from multiprocessing import Pool
from pathlib import Path
from typing import Any, NoReturn

import numpy as np
import onnx
import onnxruntime

WHOLE = [
    0,
    1,
    -1,
    2,
    -2,
    5,
    -5,
    100,
    -100,
    10**5,
    2**31 - 1,
    -(2**31),
    2**32,
    2**40,
    2**61,
    2**62,
    2**63 - 1,
    -(2**63),
]
REAL = [0.0, 1.0, -1.0, 1e-30, 0.5, 1e9, -1e9, 1e19, 3e38, -3e38]
KINDS = {"i": ("int64", "int64"), "j": ("int32", "int32"), "f": ("float", "float32")}
WEIGHTS = {
    "x": np.ones((2, 3), np.float32),
    "x3": np.ones((2, 3, 4), np.float32),
    "x4": np.ones((1, 2, 4, 4), np.float32),
    "v": np.ones(2, np.float32),
    "w": np.ones((1, 12, 4), np.float32),
    "w4": np.ones((1, 16, 4), np.float32),
    "w1": np.ones((1, 4, 4), np.float32),
    "qkv": np.ones((4, 12), np.float32),
    "bias": np.ones(12, np.float32),
    "gain": np.ones(4, np.float32),
    "table": np.ones((8, 4), np.float32),
    "cache": np.ones((8, 2), np.float32),
    "three": np.ones(3, np.float32),
    "column": np.ones((2, 1), np.float32),
    "wide": np.ones((1, 1, 8), np.float32),
    "past": np.ones((1, 1, 4, 8), np.float32),
    "square": np.ones((3, 3, 2), np.float32),
    "flags": np.array([True, False, True]),
    "no_pads": np.array([0, 0]),
    "last": np.array([-1]),
    "firsts": np.array([[0], [0]]),
    "ones": np.array([0, 1, 0, 1]),
    "zero": np.array([0]),
    "one": np.array([1]),
    "two": np.array([2]),
}
# The inputs (i: int64, j: int32, f: float, then the shape), and a body that gives y.
CASES = [
    ("i1 i1", "y = Div(a, b)"),
    ("j1 j1", "y = Div(a, b)"),
    ("i1 i1", "y = Mod(a, b)"),
    ("j1 j1", "y = Mod<fmod=1>(a, b)"),
    ("i1 i1", "y = Pow(a, b)"),
    ("i i i", "y = Range(a, b, c)"),
    ("f f f", "y = Range(a, b, c)"),
    ("i3", "y = Expand(v, a)"),
    ("i2", "y = Tile(x, a)"),
    ("i3", "y = ConstantOfShape(a)"),
    ("i2 i1", "y = OneHot(a, b, v)"),
    ("i2 f1", "y = OneHot(a, b, v)"),
    *[("i4", f'y = Pad<mode="{mode}">(x, a)') for mode in ("constant", "reflect", "edge", "wrap")],
    ("i2 i1", "y = Pad(x, a, , b)"),
    ("i1", "y, z = TopK(x, a)"),
    ("i3", "y = Reshape(x, a)"),
    ("i1 i1 i1 i1", "y = Slice(x, a, b, c, d)"),
    ("i2", "y, z = Split<axis=1>(x, a)"),
    ("i3", "y, z, u = Split<axis=1>(x, a)"),
    ("i2", "s = SplitToSequence<axis=1>(x, a) y = ConcatFromSequence<axis=1>(s)"),
    ("i", "s = SplitToSequence<axis=1>(x, a) y = ConcatFromSequence<axis=1>(s)"),
    ("i", "s = SplitToSequence(x) y = SequenceAt(s, a)"),
    ("i2", "y = Unsqueeze(x, a)"),
    ("i2", "y = Squeeze(x4, a)"),
    ("i2", "y = ReduceSum(x, a)"),
    ("i", "y = CumSum(x, a)"),
    ("i", "y = Trilu(x, a)"),
    ("i", "y = Trilu<upper=0>(x, a)"),
    ("i2", "y = Gather(x, a)"),
    ("i1,2", "y = GatherElements(x, a)"),
    ("i1,2", "y = GatherND(x, a)"),
    ("i2,1", "y = GatherND<batch_dims=1>(x, a)"),
    ("i2,2", "y = ScatterND(x, a, v)"),
    ("i2", "y = ScatterElements(gain, a, v)"),
    ("i2", "y = ReverseSequence<batch_axis=0, time_axis=1>(x, a)"),
    ("j3", "y = GRU<hidden_size=4>(x3, w, w, , a)"),
    ("j3", "y = LSTM<hidden_size=4>(x3, w4, w4, , a)"),
    ("j3", "y = RNN<hidden_size=4>(x3, w1, w1, , a)"),
    ("j3", 'z, y = RNN<hidden_size=4, direction="reverse">(x3, w1, w1, , a)'),
    ("j3", "z, y = RNN<hidden_size=4>(x3, w1, w1, , a)"),
    ("j3", "z, y = GRU<hidden_size=4>(x3, w, w, , a)"),
    ("j3", "z, y = LSTM<hidden_size=4>(x3, w4, w4, , a)"),
    ("j3", "z, u, y = LSTM<hidden_size=4>(x3, w4, w4, , a)"),
    ("i2", "y = Resize(x, , , a)"),
    ("f2", 'y = Resize<mode="linear">(x, , a)'),
    ("i2", "y = CenterCropPad(x, a)"),
    ("i", "y = HannWindow(a)"),
    ("i", "u = Unsqueeze(x, two) y = DFT(u, a)"),
    ("f1,1,1,2", "y = GridSample(x4, a)"),
    ("f1,1,1,2", 'y = GridSample<padding_mode="reflection">(x4, a)'),
    ("i1,1,1,1", "u = Slice(x4, zero, one, one) t = ReduceSum(u) y = MaxUnpool<kernel_shape=[2,2]>(t, a)"),
    ("i2", "y = NegativeLogLikelihoodLoss(x, a)"),
    ("i2", "y = ai.onnx.ml.ArrayFeatureExtractor(x, a)"),
    ("i2,3", "y = RotaryEmbedding<num_heads=1>(x3, cache, cache, a)"),
    ("i2,3", "y = com.microsoft.RotaryEmbedding<num_heads=1>(x3, a, cache, cache)"),
    ("j2", "y = com.microsoft.Attention<num_heads=1>(x3, qkv, bias, a)"),
    ("j4", "y = com.microsoft.Attention<num_heads=1>(x3, qkv, bias, a)"),
    ("j2", "y = com.microsoft.MultiHeadAttention<num_heads=1>(x3, x3, x3, , a)"),
    (
        "j1 j",
        "y, z, u = com.microsoft.GroupQueryAttention<num_heads=1, kv_num_heads=1>"
        "(wide, wide, wide, past, past, a, b)",
    ),
    ("j1,2", "y, z = com.microsoft.EmbedLayerNormalization(a, , table, table, , gain, gain)"),
    ("i", "y = Loop(a, , v) <body = b (int64 n, bool c, float[2] s) => (bool c, float[2] s) {}>"),
    *[
        ("i1 i1", f"e = Slice(x, a, b, one) {body}")
        for body in (
            "y = ReduceMean(e, one)",
            "y = ReduceMax(e, one)",
            "t = Cast<to=7>(e) y = ReduceMean(t, one)",
            "y = ArgMax<axis=1>(e)",
            "y = Softmax(e)",
            "y = LpNormalization(e)",
            "y, z = TopK(e, one)",
            "y = Gather<axis=1>(e, zero)",
            "y = CumSum(e, one)",
            "t = Concat<axis=0>(two, two) y = Tile(e, t)",
            "t = Transpose(e) y = MatMul(e, t)",
            "y = Unique(e)",
            "y = LogSoftmax(e)",
            "y = Hardmax(e)",
            "y = Trilu(e)",
            "y = ReduceL2(e, one)",
            "y = ReduceLogSumExp(e, one)",
            "y, z, u = DynamicQuantizeLinear(e)",
            "t = ReduceSum<keepdims=0>(e, zero) y = LayerNormalization(e, t)",
            "y = MeanVarianceNormalization<axes=[1]>(e)",
            'y = Einsum<equation="ij,kj->ik">(e, e)',
            "y = Gemm<transB=1>(e, e)",
            "y = Gemm<transA=1>(e, e)",
            "y, z = Split<axis=1, num_outputs=2>(e)",
            "y = GatherND<batch_dims=1>(e, firsts)",
            "y = GatherElements<axis=1>(e, firsts)",
            "y = ScatterElements<axis=1>(e, firsts, column)",
            "t = Cast<to=7>(e) y = OneHot(t, two, v)",
            "t = Cast<to=7>(e) y = GatherND(x, t)",
            "t = Concat<axis=0>(two, two) y = Resize(e, , , t)",
            *[f'y = Pad<mode="{mode}">(e, ones)' for mode in ("reflect", "edge", "wrap")],
        )
    ],
    *[
        ("i1 i1", f"e = Slice(x3, a, b, {axis}) {body}")
        for axis in ("zero", "one", "two")
        for body in (
            "y = GRU<hidden_size=4>(e, w, w)",
            "z, y = LSTM<hidden_size=4>(e, w4, w4)",
            "z, y = RNN<hidden_size=4>(e, w1, w1)",
            "y = Conv(e, x3)",
            "y = Conv(x3, e)",
            "y = ConvTranspose(e, square)",
            "t = Transpose<perm=[0,2,1]>(square) y = ConvTranspose(t, e)",
            "y = com.microsoft.ConvTransposeWithDynamicPads(e, square, no_pads)",
            "t = Cast<to=2>(e) u = Cast<to=2>(x3) y = ConvInteger(t, u)",
            "t = Cast<to=2>(e) u = Cast<to=2>(qkv) y = MatMulInteger(t, u)",
            "y = LpPool<kernel_shape=[2]>(e)",
            "y = GlobalAveragePool(e)",
            "y = GlobalLpPool(e)",
            "t = Unsqueeze(e, two) y = LRN<size=3>(t)",
            "t = Unsqueeze(e, two) y = SpaceToDepth<blocksize=1>(t)",
            "t = Unsqueeze(e, two) y = DepthToSpace<blocksize=1>(t)",
            "t = Unsqueeze(e, last) y = DFT(t)",
            "y = Det(e)",
            "y = Compress<axis=1>(e, flags)",
            "y = ReverseSequence<batch_axis=0, time_axis=1>(e, no_pads)",
            "y = com.microsoft.SkipLayerNormalization(e, x3, gain)",
            "y = com.microsoft.SkipLayerNormalization(x3, e, gain)",
            "y = com.microsoft.BiasGelu(e, gain)",
            "y = com.microsoft.FusedMatMul(e, qkv)",
            "y = com.microsoft.MultiHeadAttention<num_heads=1>(x3, e, e)",
            "y = com.microsoft.MultiHeadAttention<num_heads=1>(e, x3, x3)",
            "y = com.microsoft.Attention<num_heads=1>(e, qkv, bias)",
            "y = Attention<q_num_heads=1, kv_num_heads=1>(e, x3, x3)",
            "y = Attention<q_num_heads=1, kv_num_heads=1>(x3, x3, e)",
            "t = Cast<to=7>(e) y = GatherElements(x3, t)",
            "t = Cast<to=7>(e) y = ScatterElements(x3, t, x3)",
            "t = Cast<to=7>(e) u = Slice(t, zero, one, two) y = GatherND<batch_dims=1>(x3, u)",
            "t = Cast<to=7>(e) u = Slice(t, zero, one, two) y = GatherND<batch_dims=2>(x3, u)",
            "t = Cast<to=7>(x3) u = Slice(t, zero, one, two) y = GatherND<batch_dims=2>(e, u)",
            "y = MaxPool<kernel_shape=[2]>(e)",
            "y = AveragePool<kernel_shape=[2]>(e)",
            "y = GlobalMaxPool(e)",
            "y = InstanceNormalization(e, three, three)",
            "y = BatchNormalization(e, three, three, three, three)",
            "y = LayerNormalization(e, gain)",
            "y = Attention<q_num_heads=1, kv_num_heads=1>(x3, e, e)",
        )
    ],
]
MOST = 1500


def ports(inputs: str) -> Iterator[tuple[str, str, list[int]]]:
    for name, port in zip("abcd", inputs.split()):
        yield name, port[0], [int(size) for size in port[1:].split(",") if size]


def feeds(inputs: str) -> list[dict[str, Any]]:
    ranges: dict[str, list[Any]] = {"i": WHOLE, "j": [n for n in WHOLE if -(2**31) <= n < 2**31], "f": REAL}
    slots = [ranges[kind] for _, kind, shape in ports(inputs) for _ in range(int(np.prod(shape)))]
    rng = np.random.default_rng(0)
    rows: list[Any] = list(itertools.product(*slots)) if len(slots) < 3 else []
    # Mostly harmless values, so that one or two extreme ones get past the operator's other checks.
    while len(slots) >= 3 and len(rows) < MOST:
        rows.append([values[rng.integers(len(values) if rng.random() < 0.5 else 4)] for values in slots])
    return [
        {
            name: np.array([next(row) for _ in range(int(np.prod(shape)))], KINDS[kind][1]).reshape(shape)
            for name, kind, shape in ports(inputs)
        }
        for row in map(iter, rows)
    ]


def model(inputs: str, outputs: str, body: str) -> onnx.ModelProto:
    opset = 23 if re.search("= (RotaryEmbedding|Attention)", body) else 20
    header = f'<ir_version: 10, opset_import: ["" : {opset}, "com.microsoft" : 1, "ai.onnx.ml" : 3]>'
    parsed = onnx.parser.parse_model(f"{header} g ({inputs}) => ({outputs}) {{ {body} }}")
    parsed.graph.initializer.extend(onnx.numpy_helper.from_array(v, k) for k, v in WEIGHTS.items())
    return parsed


def sweep(case: tuple[str, str], logs: Path | None) -> str:
    inputs, body = case
    onnxruntime.set_default_logger_severity(4)
    declared = ", ".join(f"{KINDS[kind][0]}{shape or ''} {name}" for name, kind, shape in ports(inputs))
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads, options.log_severity_level, options.enable_cpu_mem_arena = 1, 4, False
    try:
        graph = model(declared, "int64 n", body + " n = Size(y)")
        graph.graph.output.add(name="y")
        session = onnxruntime.InferenceSession(graph.SerializeToString(), options)
    except Exception as error:
        return f"does not load: {body}: {error}"
    rows = feeds(inputs)
    faults: list[str] = []
    if body.startswith("e = Slice"):  # Each length once.
        rows = [{"a": np.array([0]), "b": np.array([end])} for end in range(5)]
    reached = np.frombuffer(mmap.mmap(-1, 8), np.int64)  # shared with the child
    while reached[0] < len(rows) and len(faults) < 4:
        if (child := os.fork()) == 0:
            run_until_fault(session, rows, reached, logs)
        if code := os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]):
            end = f"see log {child}" if code > 0 else signal.Signals(-code).name.replace("SIGVTALRM", "hang")
            if code != 1:  # Valgrind gives up where `new` would throw.
                faults.append(f"{end} {[value.tolist() for value in rows[reached[0]].values()]}")
            reached += 1
    return f"{body}: {'; '.join(faults)}" if faults else ""


def run_until_fault(session: Any, rows: list[dict[str, Any]], reached: Any, logs: Path | None) -> NoReturn:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    size = int(Path("/proc/self/statm").read_text().split()[0]) * 4096
    resource.setrlimit(resource.RLIMIT_AS, (size + (256 << 20),) * 2)
    sink = os.open(os.devnull, os.O_WRONLY)
    for feed in rows[reached[0] :]:
        signal.setitimer(signal.ITIMER_VIRTUAL, 10 if logs else 1)
        with suppress(Exception):
            # Valgrind reports a byte that was never set only when it leaves the process.
            os.write(sink, session.run(["y"], feed)[0].tobytes())
        if logs and re.search("Invalid|uninitialised", (logs / str(os.getpid())).read_text()):
            os._exit(2)
        reached += 1
    os._exit(0)


def write_tower(directory: Path, inputs: str, body: str) -> None:
    declared = "".join(f", {KINDS[kind][0]}{[1, *shape]} {name}_row" for name, kind, shape in ports(inputs))
    rows = " ".join(f"{name} = Squeeze({name}_row, zero)" for name, _, _ in ports(inputs))
    ending = "real = Cast<to=1>(y) total = ReduceSum<keepdims=0>(real) user_vector = Add(weights, total)"
    directory.mkdir(parents=True)
    graph = model(
        f"int64[1,1] item_ids, float[1,1] weights{declared}",
        "float[1,1] user_vector",
        f"{rows} {body} {ending}",
    )
    onnx.save(graph, directory / "tower.onnx")
    (directory / "case.txt").write_text(body)
    with (directory / "requests.jsonl").open("w") as out:
        for feed in feeds(inputs):
            features = {
                f"{name}_row": {"floats" if value.dtype.kind == "f" else "ints": value.ravel().tolist()}
                for name, value in feed.items()
            }
            print(json.dumps({"item_ids": [1], "features": features}), file=out)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--towers", type=Path)
    parser.add_argument("--logs", type=Path)
    parser.add_argument("--only", default="", help="a pattern for the cases to run")
    args = parser.parse_args()
    cases = [case for case in CASES if re.search(args.only, case[1])]
    if args.towers:
        for number, case in enumerate(cases):
            write_tower(args.towers / f"{number:02}", *case)
    else:
        with Pool(5) as pool:
            for line in filter(None, pool.imap_unordered(partial(sweep, logs=args.logs), cases)):
                print(line, flush=True)
