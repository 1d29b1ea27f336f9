"""Neither a request nor the disk can kill a gateway, hold it up or change its vectors through the tower."""

import json
import os
from pathlib import Path

import numpy as np
import onnx
import onnx.inliner
import pytest
import towers
from grpc import StatusCode
from onnx.reference import ReferenceEvaluator
from test_towers import ask_together, matrix, require_right
from towers import DIM, histories, history_inputs, tower, write_run

from genpin import Refused
from harness.cluster import local_cluster

pytestmark = pytest.mark.quiet

LEAST = -(2**63)
# Each makes `made` from the feature `n` [1], and then come the values of n that are fatal, each with
# the words of its refusal, or None where ONNX defines `made` as empty or zero. 1 is harmless.
HAZARDS = {
    "Div": ("made = Div(least, n)", {0: "by zero", -1: "crashed (SIGFPE)"}),
    "Mod": ("m = Cast<to=6>(n) made = Mod(least32, m)", {0: "by zero", -1: None}),
    "in a function": ("made = local.Share(two, n)", {0: "by zero"}),
    "in a branch": (
        """big = Greater(n, two)
        made = If(big) <then_branch = a () => (int64[1] x) { x = Identity(n) },
                        else_branch = b () => (int64[1] y) { y = Div(two, n) }>""",
        {0: "by zero"},
    ),
    "Expand": ("made = Expand(two, n)", {2**28: "MiB of memory", 2**40: "MiB of memory"}),
    "GRU": ("cut = Slice(kernel, zero, n, one) made = GRU<hidden_size=2>(cut, gates, gates)", {0: "crashed"}),
    "GatherND": (
        "data = Expand(kernel, deep) size = Sub(three, n) count = Concat<axis=0>(one, size, one) "
        "at = Expand(zero, count) made = GatherND<batch_dims=2>(data, at)",
        {2: "batch size"},
    ),
    "ConvTranspose": ("cut = Slice(kernel, zero, n, two) made = ConvTranspose(cut, kernel)", {0: None}),
    "ConvTranspose in a function": (
        "cut = Slice(kernel, zero, n, two) made = local.Spread(cut, kernel)",
        {0: None},
    ),
    "Conv": ("cut = Slice(kernel, zero, n, two) made = Conv(kernel, cut)", {0: "was stopped"}),
    "LRN": (
        "cut = Slice(kernel, zero, n, one) up = Unsqueeze(cut, two) made = LRN<size=3>(up)",
        {0: None},
    ),
    "DFT": ("cut = Slice(kernel, zero, n, two) up = Unsqueeze(cut, three) made = DFT(up)", {0: None}),
    "Attention": (
        "cut = Slice(kernel, zero, n, one) "
        "made = Attention<q_num_heads=1, kv_num_heads=1>(kernel, kernel, cut)",
        {0: "Attention node"},
    ),
    "Pad": (
        "cut = Min(n, zero) more = Mul(cut, far) p = Concat<axis=0>(zero, cut, one, more) "
        'made = Pad<mode="reflect">(grid, p)',
        {-1: "Pad reflect"},
    ),
}
FUNCTIONS = """<domain: "local", opset_import: ["" : 23]> Share (a, b) => (c) { c = Div(a, b) }
    <domain: "local", opset_import: ["" : 23]> Spread (a, b) => (c) { c = ConvTranspose(a, b) }"""


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1) as cluster:
        cluster.any_order = True
        yield cluster


def with_n(requests, n=1):
    return [request | {"features": {"n": {"ints": [n]}}} for request in requests]


@pytest.mark.parametrize("name", HAZARDS)
def test_a_fatal_value_fails_alone(shared, tmp_path, name):
    body, fatal = HAZARDS[name]
    model = tower(
        body + " real = Cast<to=1>(made) total = ReduceSum<keepdims=0>(real) "
        "usual = Equal(n, one) none = Where(usual, nothing, total) user_vector = Add(pooled, none)",
        history_inputs(batch=1) + ", int64[1] n",
        functions=FUNCTIONS,
        kernel=np.ones((1, 1, 2), np.float32),
        gates=np.ones((1, 6, 2), np.float32),
        deep=[1, 2, 2],
        three=[3],
        nothing=np.float32(0),
        least=[LEAST],
        least32=np.int32([-(2**31)]),
        grid=np.ones((2, 3), np.float32),
        far=[-100_000],
    )
    model.opset_import[0].version = 23
    model.opset_import.add(domain="com.microsoft", version=1)
    shared.publish(write_run(tmp_path, model, with_n(histories())))
    good = with_n(histories(20, seed=2))
    for value, cause in fatal.items():
        outcomes = ask_together(shared, [*with_n(good[:1], value), *good])
        if cause is None:
            assert outcomes[0].user_vector == outcomes[1].user_vector
        else:
            assert isinstance(outcomes[0], Refused) and outcomes[0].code == StatusCode.INVALID_ARGUMENT
            assert cause in outcomes[0].message
        require_right(shared, good, outcomes[1:])


# Each makes `made` from `hot`, the OneHot of the feature `genres` [1, n].
WITH_EMPTY = {
    "OneHot": "made = ReduceSum(hot, one)",
    "OneHot along another axis": "up = OneHot<axis=1>(genres, depth, off_on) made = Shape(up)",
    "Einsum over it": 'made = Einsum<equation="bnk,bnj->bkj">(hot, hot)',
    "Einsum along it": 'kept = Einsum<equation="...k, k -> ...">(hot, off_on) made = Shape(kept)',
    "Einsum without an arrow": 'kept = Einsum<equation="bna,k">(hot, off_on) made = Shape(kept)',
    "in a function": "made = local.Count(hot)",
}


@pytest.mark.parametrize("name", WITH_EMPTY)
def test_a_feature_without_values_gets_what_onnx_defines(shared, tmp_path, name):
    model = tower(
        f"hot = OneHot(genres, depth, off_on) {WITH_EMPTY[name]} real = Cast<to=1>(made) "
        "total = ReduceSum<keepdims=0>(real) more = Mul(total, step) user_vector = Add(pooled, more)",
        history_inputs(batch=1) + ", int64[1, n] genres",
        functions='<domain: "local", opset_import: ["" : 20]> '
        'Count (a) => (b) { b = Einsum<equation="bnk->bk">(a) }',
        off_on=np.float32([0, 1]),
        depth=np.int64(2),
        step=np.float32(0.05),
    )

    def liking(requests, genres):
        return [request | {"features": {"genres": {"ints": genres}}} for request in requests]

    shared.publish(write_run(tmp_path, model, liking(histories(), [1])))
    for genres in ([], [0, 1, 1]):
        (request,) = liking(histories(1, seed=2), genres)
        feed = {key: np.array([request[key]], kind) for key, kind in [("item_ids", int), ("weights", "f")]}
        inline = onnx.inliner.inline_local_functions(onnx.load(tmp_path / "export/tower.onnx"))
        (user,) = ReferenceEvaluator(inline).run(None, feed | {"genres": np.array([genres], int)})
        code, answer = shared.nodes("gateway")[0].query(request)
        assert code == 200, answer
        assert answer["scores"][0] == pytest.approx((towers.item_vectors() @ user[0]).max(), rel=1e-3)


def test_a_recurrent_tower_gives_no_other_users_state_for_a_length_of_zero(shared, tmp_path):
    eye = np.eye(DIM, dtype=np.float32)[None]
    model = tower(
        f"steps = Transpose<perm=[1, 0, 2]>(views) all, last = RNN<hidden_size={DIM}>(steps, W, R, , n) "
        "state = Squeeze(last, zero) user_vector = Add(pooled, state)",
        history_inputs(batch=1) + ", int32[1] n",
        W=eye,
        R=eye / 2,
    )
    shared.publish(write_run(tmp_path, model, with_n(histories())))
    (blank,) = with_n([{"item_ids": [3], "weights": [1.0]}], 0)
    requests = [request for other in with_n(histories(50, seed=2)) for request in (other, blank)]
    for answer in ask_together(shared, requests)[1::2]:
        np.testing.assert_array_equal(answer.user_vector, towers.item_vectors()[3])


def wide_tower(rows):
    """A large table, and a large matrix that is computed with."""
    spread = matrix(1, 10_000) / 20
    return tower(
        "wide = MatMul(pooled, up) active = Relu(wide) "
        "more = MatMul(active, down) user_vector = Sum(pooled, more, bias)",
        table=np.resize(towers.item_vectors(), (rows, DIM)),
        up=spread.T.copy(),
        down=spread,
        bias=np.full(DIM, 0.01, np.float32),
    )


def test_damage_to_a_loaded_towers_files_changes_nothing(cluster, tmp_path):
    export = write_run(tmp_path, wide_tower(20_000))
    cluster.publish(export)
    (weights,) = cluster.nodes("gateway")[0].data_dir.rglob("tower.data")
    requests = list(histories(20, seed=2))
    with weights.open("r+b") as file:
        file.write(bytes(weights.stat().st_size))
    require_right(cluster, requests, ask_together(cluster, requests))
    os.truncate(weights, 0)
    require_right(cluster, requests, ask_together(cluster, requests))


@pytest.mark.parametrize("single_file", [False, True])
def test_the_manifest_holds_the_peak_of_loading(start_cluster, tmp_path, single_file):
    size, slack = 128 << 20, 16 << 20
    cluster = start_cluster(2, 1)
    export = write_run(tmp_path, wide_tower(size // (4 * DIM)))
    if single_file:
        onnx.save(onnx.load(export.tower), export.tower)
    gateway = cluster.nodes("gateway")[0]

    def memory(field):
        """Of the gateway and its tower's host, without the program's own pages, which the two share."""
        texts = [Path(f"/proc/{pid}/status").read_text() for pid in gateway.family()[:2]]
        values = [
            {name: int(text.partition(name + ":")[2].split()[0]) for name in (field, "RssFile")}
            for text in texts
        ]
        return sum(value[field] - value["RssFile"] for value in values) << 10

    before, family_before = memory("VmRSS"), gateway.memory()
    cluster.publish(export)
    (manifest,) = (cluster.directory / "store").glob("*/manifests/*")
    recorded = int(json.loads(manifest.read_text())["tower_load_bytes"])
    assert memory("VmHWM") - before - slack < recorded < (2.5 if single_file else 1.5) * size
    assert memory("VmRSS") - before < 1.5 * size
    requests = list(histories(20, seed=2))
    require_right(cluster, requests, ask_together(cluster, requests))
    # The weights are counted, and the processes that run the tower have no copy.
    assert size / 2 < gateway.memory() - family_before < 1.5 * size
