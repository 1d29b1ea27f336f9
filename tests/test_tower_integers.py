"""Every operator that takes 64-bit integers gives a tower what ONNX's reference evaluator gives."""

import re
from fractions import Fraction

import numpy as np
import onnx
import pytest
from onnx.reference import ReferenceEvaluator
from test_tower_ports import refusal
from test_towers import ask_together
from towers import DIM, ITEMS, POOLING, history_inputs, item_vectors, tower, write_run

from genpin import Candidates
from harness.cluster import local_cluster

# Each gives the integers or booleans `y`. `a` and `b` are [4, 8], and hold any values but 0 and -1 in `b`.
BOTH_SIGNS = [
    *(
        f"y = {op}(a, b)"
        for op in ["Add", "Sub", "Mul", "Mod", "Mod<fmod=1>", "Min", "Max", "Equal", "Less", "Greater"]
    ),
    *(f"y = {op}(a, b)" for op in ["LessOrEqual", "GreaterOrEqual", "BitwiseAnd", "BitwiseOr", "BitwiseXor"]),
    *(f"y = {op}(a)" for op in ["Abs", "Sign", "BitwiseNot", "Identity", "Transpose", "Flatten"]),
    "y = Div(a, b)",
    "l = CastLike(low, a) y = Max(l, a)",
    "l = CastLike(low, a) y = Min(a, l, b)",
    "l = CastLike(low, a) h = CastLike(high, a) y = Clip(a, l, h)",
    "h = CastLike(high, a) y = Clip(a, , h)",
    "h = CastLike(high, a) y = Mod<fmod=1>(a, h)",
    "t = Transpose(b) y = MatMul(a, t)",
    "t = Gather(b, zero) y = Max(a, t)",
    "t = Gather<axis=1>(b, zero) y = Mod<fmod=1>(t, b)",
    "t = Cast<to=8>(a) y = CastLike(t, a)",
    *(f"y = Cast<to={to}>(a)" for to in (2, 3, 4, 5, 6, 9, 12, 13)),
    "t = Cast<to=6>(a) y = CastLike(t, a)",
]
CASES = [
    *BOTH_SIGNS,
    "y = Max(low, a)",
    "y = Min(high, a)",
    "y = Neg(a)",
    "y = Pow(a, one)",
    "y = ReduceMean(a, one)",
    "t = Mod(a, forty) y = ReduceL2(t, one)",
    "t = Mod(a, three) y = OneHot(t, three, far)",
    "t = Shape(a) y = ConstantOfShape<value=int64[1] {9007199254740993}>(t)",
    "y = ai.onnx.ml.Imputer<imputed_value_int64s=[9007199254740995], replaced_value_int64=4>(a)",
    "y = Pow(a, two)",
    "e = Mod(b, forty) y = Pow(three, e)",
    "t = Cast<to=6>(two) y = Pow(a, t)",
    *(
        f"y = Reduce{kind}{rest}"
        for kind in ["Max", "Min", "Sum", "Prod", "L1", "SumSquare"]
        for rest in ("(a)", "(a, zero)", "<keepdims=0>(a, last)")
    ),
    "y = ReduceMax<noop_with_empty_axes=1>(a)",
    "t = Reshape(a, cube) y = ReduceMin(t, one)",
    "t = Reshape(a, cube) y = ReduceSum(t, one)",
    *(f"y = Arg{kind}<axis={axis}>(a)" for kind in ("Max", "Min") for axis in (0, 1)),
    "y, t = TopK(a, two)",
    "y, t = TopK<largest=0>(a, one)",
    "y = CumSum(a, axis)",
    'y = Einsum<equation="ij,kj->ik">(a, b)',
    'y = Einsum<equation="ij->i">(a)',
    'y = Einsum<equation="ij,kj->k">(a, b)',
    'y = Einsum<equation="...j,...j->...">(a, b)',
    't = MatMul(a, lift) y = Einsum<equation="ii">(t)',
    "t = Cast<to=6>(a) y = ReduceSum(t, one)",
    "t = Cast<to=6>(a) y = ReduceProd(t, zero)",
    "y = ReduceSum<noop_with_empty_axes=1>(a)",
    "t = Reshape(a, cube) y = ReduceSum<keepdims=0>(t, pair)",
    "t = Less(a, b) y = Where(t, a, b)",
    "t = Unique(a) y = Slice(t, zero, two)",
    "t = NonZero(a) y = Shape(t)",
    "y = Concat<axis=0>(a, b)",
    "y, t = Split<num_outputs=2>(a)",
    "y = Slice(a, one, two)",
    "y = Tile(a, pair)",
    "y = Expand(a, deep)",
    "t = Unsqueeze(a, zero) y = Squeeze(t)",
    "y = Trilu(a)",
    "y = Pad(a, pads, high)",
    "y = Compress<axis=0>(a, some)",
    "y = GatherND(a, pair)",
    "y = GatherElements(a, places)",
    "y = ReverseSequence<batch_axis=0, time_axis=1>(a, lengths)",
    "s = SplitToSequence(a) y = ConcatFromSequence<axis=1>(s)",
    *(f'y = ScatterElements<reduction="{how}">(a, places, b)' for how in ("add", "mul", "min", "max")),
    *(f'y = ScatterND<reduction="{how}">(a, lines, b)' for how in ("add", "mul", "min", "max")),
    "t = Gather(a, axis) f = Gather(t, axis) s = Div(f, three) e = Add(s, three) y = Range(s, e, axis)",
    "y = ai.onnx.ml.ArrayFeatureExtractor(a, pair)",
    "y = ai.onnx.ml.LabelEncoder<keys_int64s=[9007199254740993], values_int64s=[9007199254740995]>(a)",
    "t = ai.onnx.ml.OneHotEncoder<cats_int64s=[9007199254740993]>(a) y = Cast<to=7>(t)",
]
UNSIGNED = [
    *BOTH_SIGNS,
    *(f't = CastLike(three, a) y = BitShift<direction="{way}">(a, t)' for way in ("LEFT", "RIGHT")),
]
# The evaluator's ScatterElements overwrites where it should multiply.
EXACT = {
    'y = ScatterElements<reduction="mul">(a, places, b)': 'y = ScatterND<reduction="mul">(a, cells, b)',
}
CONSTANTS = {
    "low": 5,
    "high": 2**53 + 1,
    "three": 3,
    "forty": 40,
    "axis": 1,
    "zero": [0],
    "one": [1],
    "two": [2],
    "last": [-1],
    "far": [2**53 + 1, 2**62 + 1],
    "pair": [1, 2],
    "cube": [2, 8, 2],
    "deep": [2, 4, 8],
    "pads": [0, 1, 0, 1],
    "some": [True, False, True, True],
    "lift": np.eye(8, 4, dtype=np.int64),
    "lengths": [8, 3, 1, 5],
    "places": np.arange(32).reshape(4, 8) % 3,
    "cells": [[[(8 * row + column) % 3, column] for column in range(8)] for row in range(4)],  # of `places`
    "lines": [[1], [0], [1], [3]],
}
EDGES = [sign * (2**bits + step) for bits in (2, 31, 32, 53, 62) for step in (-1, 0, 1) for sign in (1, -1)]


def operands(seed):
    rng = np.random.default_rng(seed)
    kinds = [
        rng.choice([*EDGES, 2**63 - 1, -(2**63)], (2, 4, 8)),
        rng.integers(2, 2**32, (2, 4, 8)),  # of one upper half
        rng.integers(-(2**63), 2**63, (2, 4, 8)),
        2**62 + rng.integers(99, size=(2, 4, 8)),  # one double
        rng.integers(2**27, 2**30, (2, 4, 8)),  # whose products fit
    ]
    return dict(zip("ab", kinds[seed % len(kinds)]))


OPSETS = '"" : 20, "ai.onnx.ml" : 3, "com.microsoft" : 1'
# Each gives `wrong` from the features `a_row`, `b_row` and `want`. The runtime alone knows what Microsoft's
# operators give, so that the types after one are unknown when the graph is loaded.
OPERANDS = "a0 = Squeeze(a_row, zero) b0 = Squeeze(b_row, zero) a = Cast<to=TYPE>(a0) b = Cast<to=TYPE>(b0)"
PLACES = {
    "graph": OPERANDS + " BODY",
    "function": OPERANDS + " wrong = local.Cases(ARGUMENTS)",
    "branch": OPERANDS
    + """ both = Shape<end=1>(item_ids) always = Less(zero, both)
    wrong = If(always) <then_branch = t () => (float[N] inner) { INNER },
                        else_branch = e () => (float[N] other) { other = Cast<to=1>(want) }>""",
    "untyped": OPERANDS.replace(" a =", " a1 =").replace(" b =", " b1 =")
    + " a = com.microsoft.GatherND(a1, each) b = com.microsoft.GatherND(b1, each) BODY",
}


def reference(case, kind, values):
    if case == "y = ReduceMean(a, one)":  # The evaluator takes a mean through doubles.
        return np.array([[int(Fraction(sum(row), len(row))) for row in one["a"].tolist()] for one in values])
    model = onnx.parser.parse_model(
        f"<ir_version: 10, opset_import: [{OPSETS}]> g ({kind}[4,8] a, {kind}[4,8] b) => (int64 y) "
        f"{{ {EXACT.get(case, case)} }}"
    )
    model.graph.initializer.extend(
        onnx.numpy_helper.from_array(np.asarray(v), k) for k, v in CONSTANTS.items()
    )
    evaluator = ReferenceEvaluator(model)
    with np.errstate(all="ignore"):
        results = [evaluator.run(None, {k: v.astype(kind) for k, v in one.items()})[0] for one in values]
    return np.stack([result.astype(np.int64).ravel() for result in results])


def comparing(cases, kind, place, sizes):
    """A tower that adds a bit to its vector for each case whose result is not the one in `want`."""
    body = " ".join(
        re.sub(r"\b([cefhlsty])\b", rf"\1_{i}", case)
        + f" i_{i} = Cast<to=7>(y_{i}) r_{i} = Reshape(i_{i}, last)"
        for i, case in enumerate(cases)
    )
    body += f" got = Concat<axis=0>({', '.join(f'r_{i}' for i in range(len(cases)))})"
    body += " same = Equal(got, want) differs = Not(same) wrong = Cast<to=1>(differs)"
    arguments = ", ".join(["a", "b", "want", *CONSTANTS])
    text = (
        PLACES[place]
        .replace("TYPE", {"int64": "7", "uint64": "13"}[kind])
        .replace("[N]", f"[1,{sum(sizes)}]")
    )
    text = (
        text.replace("BODY", body)
        .replace("INNER", body.replace("wrong", "inner"))
        .replace("ARGUMENTS", arguments)
    )
    bits = np.zeros((len(cases), DIM), np.float32)
    for i in range(len(cases)):
        bits[i, i % DIM] = 2 ** (i // DIM)
    model = tower(
        text + " counts = MatMul(wrong, owners) any = Sign(counts) code = MatMul(any, bits) "
        "user_vector = Add(pooled, code)",
        f"{history_inputs(batch=1)}, int64[1,4,8] a_row, int64[1,4,8] b_row, int64[1,{sum(sizes)}] want",
        functions=f'<domain: "local", opset_import: [{OPSETS}]> Cases ({arguments}) => (wrong) {{ {body} }}'
        * (place == "function"),
        owners=np.eye(len(cases), dtype=np.float32).repeat(sizes, 0),
        bits=bits,
        each=np.arange(4)[:, None],
        **CONSTANTS,
    )
    model.opset_import.add(domain="ai.onnx.ml", version=3)
    model.opset_import.add(domain="com.microsoft", version=1)
    return model


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1) as cluster:
        cluster.any_order = True
        yield cluster


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("kind", ["int64", "uint64"])
def test_operators_agree_with_the_reference(shared, tmp_path, kind, place):
    cases = CASES if kind == "int64" else UNSIGNED
    values = [operands(seed) for seed in range(20)]
    wanted = [reference(case, kind, values) for case in cases]
    requests = [
        {
            "item_ids": [1],
            "weights": [1.0],
            "features": {
                "a_row": {"ints": one["a"].ravel().tolist()},
                "b_row": {"ints": one["b"].ravel().tolist()},
                "want": {"ints": want.tolist()},
            },
        }
        for one, want in zip(values, np.hstack(wanted))
    ]
    model = comparing(cases, kind, place, [want.shape[1] for want in wanted])
    shared.publish(write_run(tmp_path, model, requests), "--allow-weak-pair", "--exact", "--accept-cost")
    for answer in ask_together(shared, requests):
        assert isinstance(answer, Candidates), answer
        code = np.rint(answer.user_vector - item_vectors()[1]).astype(int)
        assert [case for i, case in enumerate(cases) if code[i % DIM] >> (i // DIM) & 1] == []


def test_attributes_of_an_older_opset_and_of_a_function(shared, tmp_path):
    model = tower(
        pooling="most = ReduceMax<axes=[1]>(item_ids) same = ReduceProd<axes=[1]>(most) "
        "rest = local.Rest<sign=1>(same, rows) "
        "row = Squeeze(rest, one) pooled = Gather(table, row)",
        inputs=history_inputs(batch=1),
        functions='<domain: "local", opset_import: ["" : 17]> '
        "Rest <sign> (a, b) => (c) { c = Mod<fmod: int = @sign>(a, b) }",
    )
    model.opset_import[0].version = 17
    shared.publish(write_run(tmp_path, model), "--accept-cost")
    largest = [3_000_000_001, 2**62 + 12345]
    answers = ask_together(shared, [{"item_ids": [large, 5, 6, 7] * 2} for large in largest])
    for large, answer in zip(largest, answers):
        np.testing.assert_array_equal(answer.user_vector, item_vectors()[large % ITEMS])


@pytest.mark.parametrize(
    "step", ["Shrink(item_ids)", "ReduceLogSum(item_ids, one)", "ReduceLogSumExp(item_ids, one)"]
)
def test_an_operator_that_needs_floats_is_refused(shared, tmp_path, step):
    model = tower(pooling=f"made = {step} both = Add(made, item_ids)" + POOLING.replace("item_ids", "both"))
    assert "is not exact for 64-bit integers" in refusal(shared, write_run(tmp_path, model))
