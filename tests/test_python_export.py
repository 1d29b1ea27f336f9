"""genpin.export, through to a cluster's answers."""

import json
import os

import numpy as np
import onnx
import pyarrow as pa
import pytest
from google.protobuf.descriptor_pb2 import SourceCodeInfo

from genpin import Client, Request, _runtime
from genpin.export import write_export
from harness.export import Export


@pytest.fixture
def training(exports, tmp_path):
    """What a training job holds: a tower without a stamp, and arrays."""
    model = onnx.load(exports[0].tower)
    del model.metadata_props[:]
    onnx.save(model, tmp_path / "unstamped.onnx")
    return {
        "training_run": "nightly-7",
        "tower": tmp_path / "unstamped.onnx",
        "item_ids": np.load(exports[0].ids),
        "item_vectors": np.load(exports[0].vectors),
        "histories": [Request(**request) for request in exports[0].first_requests(2000)] + [Request([])],
    }


def test_an_export_is_published_and_answers_through_the_client(training, start_cluster, tmp_path):
    write_export(tmp_path / "export", **training)
    cluster = start_cluster(2, 1)
    generation = cluster.publish(Export(tmp_path / "export"))
    with Client.local(cluster.directory) as client:
        requests = [
            Request(r.item_ids, r.weights, return_user_vector=True) for r in training["histories"][:20]
        ]
        answers = [client.get(requests[0]), *client.get_many(requests)]
    for answer in answers:
        best = training["item_ids"][np.argsort(training["item_vectors"] @ answer.user_vector)[-200:]]
        assert (answer.generation, answer.partial) == (generation, False)
        assert np.isin(best, answer.item_ids).mean() >= 0.95


def test_features_and_large_ids_are_written_as_the_json_api_takes_them(training, tmp_path):
    histories = [Request([2**53 + 1], features={"hour": 0.5})]
    write_export(tmp_path / "export", **training | {"histories": histories})
    line = json.loads((tmp_path / "export/histories.jsonl").read_text())
    assert (line["item_ids"], line["features"]) == (
        [str(2**53 + 1)],
        {"hour": {"floats": [0.5], "doubles": [0.5]}},
    )


def test_a_generator_may_fill_the_same_arrays_for_each_request(training, tmp_path):
    def refilled():
        ids, features = np.zeros(2, np.int64), {}
        for user in range(3):
            ids[:], features["user"] = user, user
            yield Request(ids, dict.fromkeys([1.0, 2.0]).keys(), features=features)

    write_export(tmp_path / "export", **training | {"histories": refilled()})
    lines = map(json.loads, (tmp_path / "export/histories.jsonl").read_text().splitlines())
    written = [(line["item_ids"], line["features"]["user"]["ints"]) for line in lines]
    assert written == [([user] * 2, [user]) for user in "012"]


def test_the_umask_decides_who_may_read_an_export(training, tmp_path):
    before = os.umask(0o027)
    try:
        write_export(tmp_path / "export", **training)
    finally:
        os.umask(before)
    assert (tmp_path / "export").stat().st_mode & 0o777 == 0o750
    assert {path.stat().st_mode & 0o777 for path in (tmp_path / "export").iterdir()} == {0o640}


def test_a_refused_export_leaves_nothing_behind(training, exports, tmp_path):
    faults = {
        "is from training run": {"tower": exports[0].tower},
        "pass integers": {"item_ids": training["item_ids"].astype(float)},
        "one id a row": {"item_ids": training["item_ids"][1:]},
    }
    for message, fault in faults.items():
        with pytest.raises(ValueError, match=message):
            write_export(tmp_path / "runs/export", **training | fault)
    assert list((tmp_path / "runs").iterdir()) == []
    with pytest.raises(FileExistsError):
        write_export(exports[0].directory, **training)


def test_vectors_are_recorded_for_publish_to_check(training, start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    write_export(tmp_path / "default", **training)
    assert len(json.loads((tmp_path / "default/tower.vectors.json").read_text())["answers"]) == 64

    write_export(tmp_path / "other", **training, embed=lambda _: np.ones(128), ports={"padding": "left"})
    metadata = onnx.load(tmp_path / "other/tower.onnx").metadata_props
    assert {entry.key: entry.value for entry in metadata}["padding"] == "left"
    assert "differ from the trainer's" in cluster.start_publish(Export(tmp_path / "other")).result().stderr


def test_an_export_is_on_the_disk_before_it_takes_its_name(training, tmp_path, monkeypatch):
    target, synced = tmp_path / "new/export", {}
    monkeypatch.setattr(os, "fsync", lambda file: synced.update({os.fstat(file).st_ino: target.exists()}))
    write_export(target, **training)
    assert {synced.get(path.stat().st_ino) for path in [target, *target.iterdir()]} == {False}
    assert {synced.get(path.stat().st_ino) for path in [target.parent, tmp_path]} == {True}


def test_a_tower_data_in_the_working_directory_is_no_obstacle(training, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "tower.data").write_text("of another tower")
    write_export("export", **training)
    written, given = (onnx.load(path).graph.initializer for path in ("export/tower.onnx", training["tower"]))
    assert [each.raw_data for each in written] == [each.raw_data for each in given]
    assert (tmp_path / "export/tower.data").stat().st_size > (tmp_path / "export/tower.onnx").stat().st_size


def test_no_vectors_are_recorded_where_the_runtime_alone_would_round_a_hash(training, tmp_path):
    tower = onnx.parser.parse_model("""<ir_version: 10, opset_import: ["" : 20]>
        tower (int64[batch,history] item_ids, float[batch,history] weights) => (float[batch,1] user_vector)
        <int64 key = {2685821657736338717}, int64[1] axis = {1}, int64 buckets = {1000}> {
            products = Mul(item_ids, key)  hash = ReduceSum(products, axis)
            bucket = Mod(hash, buckets)  user_vector = Cast<to=1>(bucket) }""")
    onnx.save(tower, tmp_path / "hashing.onnx")
    write_export(tmp_path / "export", **training | {"tower": tmp_path / "hashing.onnx"})
    assert not (tmp_path / "export/tower.vectors.json").exists()


class TensorRow:
    """Like a row of a PyTorch tensor, whose deep copy has all other rows."""

    def __init__(self, values):
        self.tolist = values.tolist

    def __deepcopy__(self, memo):
        pytest.fail("the whole tensor is copied")


CONTAINERS = {
    "NumPy": lambda ids: ids,
    "tensor": TensorRow,
    "Arrow": pa.array,
    "protobuf": lambda ids: SourceCodeInfo.Location(path=ids.tolist()).path,
}


@pytest.mark.parametrize("kind", CONTAINERS)
def test_whatever_the_client_takes_is_exported_and_embedded_as_it_was_given(training, tmp_path, kind):
    ids, vector = np.zeros(1, np.int64), np.zeros(1, np.float32)

    def histories():
        for item in range(500):
            ids[0] = item
            yield Request(CONTAINERS[kind](ids))

    def embed(request):
        assert type(request.item_ids) is type(CONTAINERS[kind](ids))
        vector[:] = request.item_ids[:] if kind == "protobuf" else request.item_ids.tolist()
        return vector

    write_export(tmp_path / "export", **training | {"histories": histories(), "embed": embed})
    lines = map(json.loads, (tmp_path / "export/histories.jsonl").read_text().splitlines())
    assert [line["item_ids"] for line in lines] == [[str(item)] for item in range(500)]
    answers = json.loads((tmp_path / "export/tower.vectors.json").read_text())["answers"]
    items = [int(answer["request"]["item_ids"][0]) for answer in answers]
    assert [answer["user_vector"] for answer in answers] == [[item] for item in items]
    assert len(set(items)) == 64
    assert {item // 100 for item in items} == set(range(5))


def test_a_float16_product_of_a_transposed_tensor_is_exported(training, tmp_path):
    """As in attention. 15360 is a float16's 1."""
    tower = onnx.parser.parse_model("""<ir_version: 10, opset_import: ["" : 20]>
        tower (int64[b, h] item_ids, float[b, h] weights) => (float[b, 2] user_vector)
        <int64[1] zero = {0}, int64[1] two = {2}, float16[1, 2] ones = {15360, 15360}> {
            half = Cast<to=10>(weights)  column = Unsqueeze(half, two)
            turned = Transpose<perm=[1, 0, 2]>(column)  twice = MatMul(turned, ones)
            wide = Cast<to=1>(twice)  user_vector = ReduceSum<keepdims=0>(wide, zero) }""")
    onnx.save(tower, training["tower"])
    write_export(tmp_path / "export", **training | {"histories": [Request([1, 2, 3])]})
    (answer,) = json.loads((tmp_path / "export/tower.vectors.json").read_text())["answers"]
    assert answer["user_vector"] == [3, 3]


INT8_PRODUCTS = {
    "a weight that is used twice": """a = QuantizeLinear(weights, unit, plain)
        b = MatMulInteger(a, w, plain, nought)  c = MatMulInteger(a, w)  d = Max(b, c)""",
    "signed activations": """a = QuantizeLinear(weights, two, nought)
        b = QLinearMatMul(a, two, nought, w, unit, nought, step, nought)
        d = DequantizeLinear(b, step, nought)""",
}


@pytest.mark.parametrize("without_vnni", [False, True])
@pytest.mark.parametrize("form", INT8_PRODUCTS)
def test_an_int8_tower_is_exported_with_exact_vectors_or_none(
    training, tmp_path, monkeypatch, form, without_vnni
):
    if without_vnni:
        monkeypatch.setattr(_runtime, "_saturates", lambda: True)
    model = onnx.parser.parse_model(f"""<ir_version: 8, opset_import: ["": 17]>
        tower (int64[1, 2] item_ids, float[1, 2] weights) => (float[1, 1] user_vector)
        <int8[2, 1] w = {{127, 127}}, int8 nought = {{0}}, uint8 plain = {{0}}, float unit = {{1}},
         float two = {{2}}, float step = {{508}}> {{ {INT8_PRODUCTS[form]} user_vector = Cast<to=1>(d) }}""")
    onnx.save(model, training["tower"])
    write_export(tmp_path / "export", **training | {"histories": [Request([1, 2], [254, 254])]})
    path = tmp_path / "export/tower.vectors.json"
    if path.exists() or not _runtime._saturates():
        assert json.loads(path.read_text())["answers"][0]["user_vector"] == [2 * 254 * 127]
    assert (tmp_path / "export/tower.onnx").exists()
