"""Towers as people write them are fed as they were trained, or refused with the way to do so."""

import json

import numpy as np
import onnx
import pytest
import towers
from onnxruntime.quantization import quantize_dynamic
from test_towers import ask_together, matrix, require_right
from towers import DIM, histories, history_inputs, tower, write_run

from genpin import Candidates, Client, Refused, Request
from harness.cluster import local_cluster

TABLE = towers.item_vectors()
REQUESTS = [*histories(60, seed=2), {"item_ids": [], "weights": []}]
SLOTS = 64
# The newest view is read from the last slot.
LAST_SLOT = "newest = Gather<axis=1>(views, last) user_vector = Add(newest, pooled)"


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1) as cluster:
        cluster.any_order = True
        yield cluster


def views(request):
    return TABLE[np.array(request["item_ids"], int)]


def plain_sum(request):
    return views(request).sum(0)


def weighted_sum(request):
    return np.float32(request["weights"]) @ views(request)


def with_newest(request):
    return weighted_sum(request) + TABLE[[0, *request["item_ids"]][-1]]


def require_vectors(cluster, expected, requests=REQUESTS):
    for request, answer in zip(requests, ask_together(cluster, requests)):
        assert isinstance(answer, Candidates), answer
        np.testing.assert_allclose(answer.user_vector, expected(request), rtol=2e-3, atol=1e-5)


def refusal(cluster, export, *flags):
    result = cluster.start_publish(export, *flags).result()
    assert result.returncode == 1, result.stderr
    return result.stderr.partition("genpin: ")[2]


def stamped(model, **metadata):
    onnx.helper.set_model_props(model, metadata)
    return model


def fed_by(inputs, weights, ids="item_ids", **options):
    """A weighted sum, whose weights are made from other inputs."""
    return tower(inputs=inputs, pooling=weights + towers.POOLING.replace("item_ids", ids), **options)


def masked_by(name, cast):
    return fed_by(f"int64[b,{SLOTS}] item_ids, bool[b,{SLOTS}] {name}", cast)


def left_padded(history=SLOTS, body=LAST_SLOT):
    return tower(body, history_inputs(history=history), last=np.int64(-1))


FORMS = {
    "own names": (
        lambda: fed_by(
            "int64[b,h] seq, float[b,h] dwell",
            "weights = Identity(dwell)",
            "seq",
            body="out = Identity(pooled)",
            output=f"float[b,{DIM}] out",
        ),
        weighted_sum,
    ),
    "int32 ids, float16 output": (
        lambda: tower(
            "user_vector = Cast<to=10>(pooled)",
            "int32[b,h] item_ids, float[b,h] weights",
            f"float16[b,{DIM}] user_vector",
            rows=np.int32(towers.ITEMS),
        ),
        weighted_sum,
    ),
    "ids alone, with a padding id": (
        lambda: stamped(
            fed_by("int64[b,h] item_ids", "real = GreaterOrEqual(item_ids, zero) weights = Cast<to=1>(real)"),
            padding_id="-1",
        ),
        plain_sum,
    ),
    "mask": (lambda: masked_by("valid", "weights = Cast<to=1>(valid)"), plain_sum),
    "integer mask": (
        lambda: fed_by(
            "int64[b,h] input_ids, int64[b,h] attention_mask",
            "weights = Cast<to=1>(attention_mask)",
            "input_ids",
        ),
        plain_sum,
    ),
    "padding mask": (lambda: masked_by("is_pad", "real = Not(is_pad) weights = Cast<to=1>(real)"), plain_sum),
    "lengths": (
        lambda: fed_by(
            f"int64[b,{SLOTS}] item_ids, int64[b] lengths",
            "ends = Unsqueeze(lengths, one) real = Less(places, ends) weights = Cast<to=1>(real)",
            places=np.arange(SLOTS),
        ),
        plain_sum,
    ),
    "left padding": (lambda: stamped(left_padded(), padding="left"), with_newest),
    "one of one vectors": (
        lambda: tower("user_vector = Identity(pooled_row)", output=f"float[b,1,{DIM}] user_vector"),
        weighted_sum,
    ),
}


@pytest.mark.parametrize("name", FORMS)
def test_a_form_needs_no_flag(shared, tmp_path, name):
    make, expected = FORMS[name]
    shared.publish(write_run(tmp_path, make()))
    require_vectors(shared, expected)


MISTAKES = {
    "left, one vector for all": (
        lambda: left_padded(body="user_vector = Gather<axis=1>(views, last)"),
        "--padding left",
        lambda request: with_newest(request) - weighted_sum(request),
    ),
    "left, fixed length": (left_padded, "--padding left", with_newest),
    "left, any length": (lambda: left_padded("history"), "--padding left", with_newest),
    "inverted mask": (
        lambda: masked_by("mask", "real = Not(mask) weights = Cast<to=1>(real)"),
        "--padding-mask-input mask",
        plain_sum,
    ),
    "two outputs": (
        lambda: tower("a = Identity(pooled) b = Neg(pooled)", output=f"float[n,{DIM}] a, float[n,{DIM}] b"),
        "--output a",
        weighted_sum,
    ),
}


@pytest.mark.parametrize("name", MISTAKES)
def test_a_refusal_names_the_flag_that_mends_it(shared, tmp_path, name):
    make, flag, expected = MISTAKES[name]
    export = write_run(tmp_path, make())
    assert flag.removesuffix(" a") in refusal(shared, export, "--allow-weak-pair")
    shared.publish(export, *flag.split())
    require_vectors(shared, expected)


def test_the_trainers_vectors_settle_what_no_probe_can(shared, tmp_path):
    gains = np.random.default_rng(0).uniform(0.5, 1.5, SLOTS).astype(np.float32)
    model = fed_by(f"int64[b,{SLOTS}] item_ids, float[b,{SLOTS}] w", "weights = Mul(w, gains)", gains=gains)
    export = write_run(tmp_path, model)

    def trained(request):
        return (np.float32(request["weights"]) * gains[SLOTS - len(request["weights"]) :]) @ views(request)

    def write_vectors(embed):
        answers = [{"request": request, "user_vector": embed(request).tolist()} for request in REQUESTS]
        (export.directory / "tower.vectors.json").write_text(json.dumps({"answers": answers}))

    write_vectors(lambda request: -trained(request))
    assert "one checkpoint" in refusal(shared, export, "--padding", "left")
    write_vectors(trained)
    assert "--padding left" in refusal(shared, export)
    shared.publish(export, "--padding", "left")
    require_vectors(shared, trained)


def by_position(weights, slots=SLOTS):
    """Looks alike from both sides, but gives other vectors."""
    gains = np.random.default_rng(0).uniform(0.5, 1.5, slots).astype(np.float32)
    model = tower(
        inputs=f"int64[b,{slots}] item_ids, float[b,{slots}] {weights}",
        pooling=f"scaled = Mul({weights}, gains)" + towers.POOLING.replace("weights", "scaled"),
        gains=gains,
    )
    return model, lambda request: (request["weights"] * gains[: len(request["weights"])]) @ views(request)


def test_a_side_that_matters_is_not_guessed(shared, tmp_path):
    model, right_padded = by_position("dwell")
    export = write_run(tmp_path, model)
    question = "--padding left or --padding right"
    assert question in refusal(shared, export)

    def write_vectors(requests):
        answers = [{"request": r, "user_vector": right_padded(r).tolist()} for r in requests]
        (export.directory / "tower.vectors.json").write_text(json.dumps({"answers": answers}))

    write_vectors([{"item_ids": list(range(SLOTS)), "weights": [1] * SLOTS}])
    assert question in refusal(shared, export)
    shared.publish(export, "--padding", "right")
    write_vectors(REQUESTS)
    shared.publish(export)
    require_vectors(shared, right_padded)


def test_the_serving_generations_padding_settles_nothing_for_the_next(cluster, tmp_path):
    """The last slot counts twice, and padding is summed up with the views."""
    table = TABLE.copy()
    table[0] = 0
    pooling = """row = Mod(item_ids, rows) views = Gather(table, row) last = Gather<axis=1>(views, end)
        total = ReduceSum<keepdims=0>(views, one) pooled = Add(total, last)"""
    for name in ("first", "second"):
        model = tower(inputs=f"int64[b,{SLOTS}] item_ids", pooling=pooling, table=table, end=np.int64(-1))
        (tmp_path / name).mkdir()
        export = write_run(tmp_path / name, model, [{"item_ids": it["item_ids"]} for it in histories()])
        assert "--padding-id" in refusal(cluster, export)
        assert "--padding-id" in refusal(cluster, export, "--padding=left")
        assert "--padding left" in refusal(cluster, export, "--padding-id=0")
        cluster.publish(export, "--padding=left", "--padding-id=0")


def test_the_side_is_asked_for_though_no_sample_needs_padding(shared, tmp_path):
    full = [request for request in histories() if len(request["item_ids"]) >= 4]
    assert "which side" in refusal(shared, write_run(tmp_path, by_position("dwell", 4)[0], full))


def test_the_standard_export_is_padded_on_the_right(shared, tmp_path):
    model, right_padded = by_position("weights")
    shared.publish(write_run(tmp_path, model))
    require_vectors(shared, right_padded)


def masking(padding_id):
    """It takes the ids alone, and knows padding by its id."""
    mask = "idle = Equal(seq, pad) real = Not(idle) weights = Cast<to=1>(real)"
    return fed_by(f"int64[b,{SLOTS}] seq", mask, "seq", pad=np.int64(padding_id))


def test_a_padding_id_that_matters_is_not_guessed(shared, tmp_path):
    export = write_run(tmp_path, masking(-1))
    assert "give --padding-id" in refusal(shared, export, "--allow-weak-pair")
    shared.publish(export, "--padding-id=-1")
    require_vectors(shared, plain_sum)


def test_a_tower_that_passes_over_id_0_is_asked_too(shared, tmp_path):
    export = write_run(tmp_path, masking(0))
    assert "give --padding-id" in refusal(shared, export)
    shared.publish(export, "--padding-id=0")
    require_vectors(shared, plain_sum, [request for request in REQUESTS if 0 not in request["item_ids"]])


def test_the_trainers_vectors_prove_a_padding_id_that_is_read(cluster, tmp_path):
    """Its answers are poor, so it would be held behind another test's tower."""
    export = write_run(tmp_path, masking(-1))

    def trained(request):
        return plain_sum(request) + (SLOTS - len(request["item_ids"])) * TABLE[0]

    answers = [{"request": request, "user_vector": trained(request).tolist()} for request in REQUESTS]
    (export.directory / "tower.vectors.json").write_text(json.dumps({"answers": answers}))
    cluster.publish(export, "--allow-weak-pair")
    require_vectors(cluster, trained)


def test_ids_as_decimal_strings(shared, tmp_path):
    model = tower(
        inputs="string[b,h] videos, float[b,h] weights",
        pooling="item_ids = Cast<to=7>(videos)" + towers.POOLING,
    )
    shared.publish(write_run(tmp_path, model), "--ids-input", "videos")
    require_vectors(shared, weighted_sum)


def test_string_features(shared, tmp_path):
    model = tower(
        """codes = ai.onnx.ml.LabelEncoder<keys_strings=["de", "日本"],
            values_floats=[1.0, 2.0], default_float=0.0>(place)
        shift = Mul(codes, step) user_vector = Add(pooled, shift)""",
        history_inputs() + ", string[batch,1] place",
        step=np.float32(0.01),
    )
    model.opset_import.add(domain="ai.onnx.ml", version=3)
    places = ["", "de", "日本"]

    def placed(requests):
        return [r | {"features": {"place": {"strings": [places[i % 3]]}}} for i, r in enumerate(requests)]

    shared.publish(write_run(tmp_path, model, placed(histories())))
    require_vectors(
        shared,
        lambda request: weighted_sum(request) + 0.01 * places.index(*request["features"]["place"]["strings"]),
        placed(REQUESTS),
    )
    with Client.local(shared.directory) as client:
        outcomes = client.get_many(
            Request([1], features={"place": value}) for value in ("de", 49, "x" * 1025)
        )
    assert isinstance(outcomes[0], Candidates)
    assert "as `strings`" in outcomes[1].message and "1025 bytes" in outcomes[2].message


@pytest.mark.parametrize(
    "clamp", ["row = Clip(item_ids, least, most)", "up = Max(item_ids, least) row = Min(up, most)"]
)
def test_clamped_ids_of_any_size_get_the_spare_row(shared, tmp_path, clamp):
    pooling = towers.POOLING.replace("row = Mod(item_ids, rows)", clamp)
    shared.publish(write_run(tmp_path, tower(pooling=pooling, least=np.int64(0), most=np.int64(1999))))
    require_vectors(shared, lambda _: 4 * TABLE[1999], [{"item_ids": [2**31, 2**32 - 1, 2**32, 2**63 - 1]}])


def test_an_id_beyond_int32_is_not_wrapped(shared, tmp_path):
    shared.publish(write_run(tmp_path, FORMS["int32 ids, float16 output"][0]()))
    (outcome,) = ask_together(shared, [{"item_ids": [2**32 + 5]}])
    assert isinstance(outcome, Refused) and "int32" in outcome.message


@pytest.mark.parametrize("batch", [1, "batch"])
def test_a_quantised_tower_is_run_alone_and_unpadded(shared, tmp_path, batch):
    # The scale comes from every slot's values, padding too.
    pooling = towers.POOLING.replace(
        "views = Gather(table, row)", "raw = Gather(table, row) bent = Tanh(raw) views = MatMul(bent, turn)"
    )
    table = TABLE.copy()
    table[0] *= 3
    turn = np.eye(DIM, dtype=np.float32) + matrix(1) / 10
    model = tower(inputs=history_inputs(batch), pooling=pooling, table=table, turn=turn)
    # Reduced, so that the reference's own products do not saturate on an older CPU.
    quantize_dynamic(model, tmp_path / "small.onnx", reduce_range=True)
    shared.publish(write_run(tmp_path, onnx.load(tmp_path / "small.onnx")))
    require_right(shared, REQUESTS, ask_together(shared, REQUESTS))


def test_infinities_that_are_meant_are_not_refused(shared, tmp_path):
    causal = np.triu(np.full((8, 8), -np.inf, np.float32), 1)
    meant = {"fill": np.float32(-np.inf), "causal": causal, "biased": causal + matrix(1, 8)[:, :8]}
    shared.publish(write_run(tmp_path, tower(**meant, bounds=np.float32([-np.inf, 1, 2, 3, 5, np.inf]))))


def test_all_complaints_come_at_once(shared, tmp_path):
    table = TABLE.copy()
    table[-1, 3] = np.nan
    model = tower(
        "a = Identity(pooled) b = Neg(pooled)",
        "int64[n,h] item_ids, int64[n,h] weights",
        f"float[n,{DIM}] a, float[n,{DIM}] b",
        pooling="real = Cast<to=1>(weights)" + towers.POOLING.replace("weights", "real"),
        run=None,
        table=table,
    )
    message = refusal(shared, towers.write_export(tmp_path, model))
    for cause in (
        "--tower-run",
        "NaN or infinite weights in: table",
        "weights has the wrong type",
        "any of: a, b",
    ):
        assert cause in message
