"""Towers with several vectors, and callers' own vectors, on a running cluster and through each interface."""

import json

import numpy as np
import pipeline
import pyarrow as pa
import pytest
import towers
from grpc import StatusCode
from pyarrow import parquet
from test_publish import publish
from towers import DIM, ITEMS, TOPIC

from genpin import Cap, Client, Refused, Request, Vector
from harness.checker import check_answers, check_load, checked_load
from harness.cluster import local_cluster
from harness.export import Export

HISTORY = [3, 4, 5, 6, 53, 54, 103, 153]
NARROWINGS = [
    {},
    {"min_per_vector": 30},
    {"min_per_vector": 5, "count": 20, "filter": [{"attribute": "age", "max": 6}]},
    {"cap": {"attribute": "creator", "most": 2}},
]


def sealed(directory, run, model, items=None):
    pipeline.write_tower(directory, model, 0, run)
    pipeline.write_items(directory, items or model, ids := np.arange(ITEMS))
    export = Export(directory)
    parquet.write_table(pa.table({"item_id": ids, "creator": ids // 10, "age": ids % 19}), export.attributes)
    rng = np.random.default_rng(1)
    histories = (
        (4 * rng.integers(10, size=4) + np.arange(4)).repeat(rng.integers(1, 9, 4)) for _ in range(99)
    )
    views = [(TOPIC * topics + rng.integers(TOPIC, size=len(topics))).tolist() for topics in histories]
    lines = ({"item_ids": own, "exclude_item_ids": own} | more for own in views for more in NARROWINGS)
    towers.write_lines(export.requests, lines)
    return export


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    return [sealed(tmp_path_factory.mktemp("run"), f"run-{i}", pipeline.NumpyInterests(i)) for i in range(2)]


@pytest.fixture(scope="module")
def shared(tmp_path_factory, runs):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1) as cluster:
        cluster.publish(runs[0])
        yield cluster


def own_vectors(export, ids):
    return [
        {"training_run": export.training_run, "values": row} for row in np.load(export.vectors)[ids].tolist()
    ]


def test_four_interests_are_served_through_a_rollout_that_other_runs_vectors_do_not_hold(
    start_cluster, runs, tmp_path
):
    cluster = start_cluster(2, 1)
    cluster.publish(runs[0])
    both = {"query_vectors": own_vectors(runs[1], [7, 70]) + own_vectors(runs[0], [7, 70, 700])}
    old = {"query_vectors": own_vectors(runs[0], [9])}
    towers.write_lines(tmp_path / "traffic", [*runs[0].first_requests(200), *[both, old] * 50])
    with checked_load(
        cluster, runs[0], "--requests", tmp_path / "traffic", "--sample", 1000, rate=100
    ) as load:
        cluster.publish(runs[1])
    assert set(load.events()["generation"]) >= {1, 2}
    assert load.summary()["refusals"]["FAILED_PRECONDITION"] > 0
    assert "INVALID_ARGUMENT" not in load.summary()["refusals"]


def test_a_canary_may_have_more_vectors_and_another_run_than_the_floor(start_cluster, runs, tmp_path):
    one = pipeline.NumpyModel()
    one.update(views=towers.item_vectors(2), items=towers.item_vectors(2))
    cluster, floor = start_cluster(2, 1), sealed(tmp_path / "floor", "one", one)
    cluster.publish(floor)
    both = {"query_vectors": own_vectors(floor, [7]) + own_vectors(runs[0], [7, 70])}
    liked = {"like_item_ids": [7, 700], "return_item_vectors": True}
    towers.write_lines(tmp_path / "traffic", [*floor.first_requests(100), *[both, liked] * 50])
    traffic = "--requests", tmp_path / "traffic", "--routing-keys", 1000
    with checked_load(cluster, floor, *traffic, rate=100) as load:
        cluster.publish(runs[0], "--canary", 50)
    assert set(load.events()["generation"]) >= {1, 2}
    assert not load.summary()["refusals"].keys() & {"INVALID_ARGUMENT", "FAILED_PRECONDITION", "NOT_FOUND"}


def test_publish_judges_a_tower_by_all_of_its_vectors(shared, runs, tmp_path):
    for export in runs[1], runs[1].unsealed_copy(tmp_path / "unsealed"):
        assert publish(shared, export, "--dry-run")["outcome"] == "checked"

    model, ids = pipeline.NumpyInterests(1), np.arange(ITEMS)
    model["served"] = model.embed_items(np.where(ids // TOPIC % 4 > 1, ids + 4 * TOPIC, ids))  # Two are lost.
    pipeline.write_tower(tmp_path, model, 0, "lost")
    pipeline.write_items(tmp_path, model, ids)
    assert "held for quality" in publish(shared, Export(tmp_path), "--dry-run")["error"]


def test_each_interface_gives_the_same_answer(shared, runs, tmp_path):
    vectors = own_vectors(runs[1], [7]) + own_vectors(runs[0], [7, 70, 700])
    assert set(shared.query({"query_vectors": vectors, "min_per_vector": 9})[1]["vectorIndex"]) == {1, 2, 3}
    for request, flags, asked in [
        ({"item_ids": HISTORY}, ["--history", ",".join(map(str, HISTORY))], {"item_ids": HISTORY}),
        (
            {"query_vectors": vectors},
            ["--query-vectors", json.dumps(vectors)],
            {"query_vectors": [Vector(np.array(each["values"]), each["training_run"]) for each in vectors]},
        ),
    ]:
        request["min_per_vector"] = 40
        printed = json.loads(shared.run("query", *flags, "--min-per-vector", 40, "--json").stdout)
        posted = shared.query(request)[1]
        check_answers(shared, [(request, printed), (request, posted)]).require_pass()
        with Client.local(shared.directory) as client:
            answer = client.get(Request(**asked, min_per_vector=40))
        assert (answer.item_ids, answer.vector_index) == (
            list(map(int, posted["itemIds"])),
            posted["vectorIndex"],
        )
    parquet.write_table(
        pa.Table.from_pylist([request | {"routing_key": "user #1"}]), tmp_path / "own.parquet"
    )
    for more in ["--http"], ["--unary", "--requests", tmp_path / "own.parquet"]:
        check_load(shared, shared.start_load(runs[0], 50, 1, *more)).require_pass()


def test_the_checker_knows_each_vector_s_share_and_index(shared):
    request = {"item_ids": HISTORY, "count": 200}
    answer = shared.query(request)[1]
    wrong_index = answer | {"vectorIndex": [3 - index for index in answer["vectorIndex"]]}
    with pytest.raises(AssertionError, match="vector_index"):
        check_answers(shared, [(request, wrong_index)]).require_pass()
    with pytest.raises(AssertionError, match="recall is"):
        check_answers(
            shared, [(request | {"min_per_vector": 50}, answer | {"appliedFields": [20]})]
        ).require_pass()


def test_a_batch_may_have_more_vectors_than_a_frame(shared, runs):
    vectors = [Vector(**each) for each in own_vectors(runs[0], np.arange(16) * TOPIC)]
    with Client.local(shared.directory) as client:
        answers = client.get_many([Request(query_vectors=vectors)] * 100)
    assert all(len(set(answer.vector_index)) > 8 for answer in answers)


def test_each_wrong_request_gets_its_error(shared):
    ones = Vector([1] * DIM, "run-0")
    with Client.local(shared.directory) as client:
        for asked, code, message in [
            ({"min_per_vector": 51}, "INVALID_ARGUMENT", "over the count of 200; give at most 50"),
            ({"min_per_vector": 2**30}, "INVALID_ARGUMENT", "over the count"),
            ({"min_per_vector": 1, "cap": Cap("creator", 2)}, "INVALID_ARGUMENT", "min_per_vector and cap"),
            ({"query_vectors": [Vector([1] * DIM, "run-1")]}, "FAILED_PRECONDITION", 'training run "run-0"'),
            ({"query_vectors": [Vector([1] * DIM, "")]}, "INVALID_ARGUMENT", "has no training_run"),
            ({"query_vectors": [Vector([1] * 2 * DIM, "run-0")]}, "INVALID_ARGUMENT", "has 64 values"),
            ({"query_vectors": [Vector([np.nan] * DIM, "run-0")]}, "INVALID_ARGUMENT", "NaN"),
            ({"query_vectors": [ones] * 17}, "INVALID_ARGUMENT", "the limit is 16"),
        ]:
            with pytest.raises(Refused, match=message) as refused:
                client.get(Request(**asked))
            assert refused.value.code == StatusCode[code]
        assert not client.get(Request(query_vectors=[Vector([1] * 5, "run-1")] * 16 + [ones])).vector_index
