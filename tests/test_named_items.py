"""Requests that name items by id: similar videos, and `genpin explain`."""

import base64
import json

import numpy as np
import pytest
import towers
from grpc import StatusCode
from outcomes import wait_for_missing
from pyarrow import parquet

from genpin import Client, Refused, Request, SeenFilter, Vector
from harness.checker import check_answers, checked_load
from harness.cluster import local_cluster
from harness.item_log import home_shards
from harness.uploads import add_items, items_of, without

UNKNOWN = -12345


@pytest.fixture(scope="module")
def shared(tmp_path_factory, attributed, indexes):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1, indexes=indexes) as cluster:
        cluster.publish(attributed[0])
        yield cluster


@pytest.fixture
def explain(tmp_path):
    def run(cluster, request, item):
        (tmp_path / "request").write_text(json.dumps(request, indent=2))
        printed = cluster.run("explain", "--request", tmp_path / "request", f"--item={item}", "--json")
        answer = json.loads(printed.stdout)
        sent = request | {"explain_item_id": item, "require_complete": False}
        check_answers(cluster, [(sent, answer)]).require_pass()
        with pytest.raises(AssertionError, match="is untrue"):
            other = "UNKNOWN" if "rank" in answer["explanation"] else "OUTSCORED"
            check_answers(cluster, [(sent, answer | {"explanation": {"reason": other}})]).require_pass()
        return answer["explanation"]

    return run


def test_similar_videos_are_right_through_additions_a_rollout_and_a_lost_shard(
    start_cluster, exports, explain, tmp_path
):
    ids = np.random.default_rng(0).permutation(np.intersect1d(*(np.load(one.ids) for one in exports)))
    late, catalog = ids[:2000], without(exports[0], ids[:2000], tmp_path / "catalog")
    cluster = start_cluster(4, 1)
    cluster.publish(catalog)
    liked = {"like_item_ids": late[:1].tolist()}
    assert cluster.query(liked)[0] == 404
    position = add_items(cluster, items_of(exports[0], late, tmp_path / "upload"))
    assert cluster.query(liked | {"min_position": position})[0] == 200
    too_early = {"like_item_ids": [UNKNOWN], "min_position": position + 9, "timeout_ms": 900}
    assert cluster.query(too_early)[1]["reason"] == "MIN_POSITION"

    lines = [
        {
            "like_item_ids": ids[first : first + size].tolist(),
            "return_item_vectors": size == 2,
            "count": 50 * size,
        }
        for first in range(0, 4000, 100)
        for size in (1, 2, 5)
    ]
    towers.write_lines(tmp_path / "traffic", lines)
    with checked_load(
        cluster, catalog, "--requests", tmp_path / "traffic", "--sample", 400, rate=100
    ) as load:
        cluster.publish(exports[1])
        cluster.kill(*cluster.nodes("replica", shard=2))
        wait_for_missing(cluster, [2])
    assert set(load.events()["generation"]) >= {1, 2} and load.summary()["partial"] > 0
    assert "NOT_FOUND" not in load.summary()["refusals"]

    lost = int(np.load(exports[1].ids)[np.load(cluster.index(exports[1]) / "item_shards.npy") == 2][0])
    unknown = UNKNOWN - np.arange(40)
    could_be_added = home_shards(unknown, cluster.shards) == 2
    for item in lost, int(unknown[could_be_added][0]):
        status, refusal = cluster.query({"like_item_ids": [item]})
        assert (status, refusal["reason"]) == (503, "LIKE_ITEM_IDS")
    assert explain(cluster, {"require_complete": True}, lost)["reason"] == "MISSING_SHARD"
    # The shard is not asked for the others, but for the one in 256 that the guide takes for its own.
    statuses = [cluster.query({"like_item_ids": [int(item)]})[0] for item in unknown[~could_be_added]]
    assert statuses.count(404) > len(statuses) / 2 and set(statuses) <= {404, 503}


def test_each_interface_finds_similar_videos_and_returns_their_vectors(shared, attributed):
    ids = np.load(attributed[0].ids)[[5, 900, 5]].tolist()
    request = {"like_item_ids": ids, "return_item_vectors": True, "min_per_vector": 20}
    request["filter"] = [{"attribute": "regions", "any_of": ["DE"]}]
    flags = (
        "--return-item-vectors",
        "--min-per-vector",
        20,
        "--filter",
        json.dumps(request["filter"]),
        "--json",
    )
    printed = json.loads(shared.run("query", "--like=" + ",".join(map(str, ids)), *flags).stdout)
    posted = shared.query(request)[1]
    check_answers(shared, [(request, printed), (request, posted)]).require_pass()
    with pytest.raises(AssertionError, match="item_vectors are not"):
        check_answers(
            shared, [(request, posted | {"itemVectors": posted["itemVectors"][::-1]})]
        ).require_pass()

    with Client.local(shared.directory) as client:
        answer = client.get(Request(like_item_ids=ids[:1], return_item_vectors=True, explain_item_id=ids[0]))
        exact = np.load(attributed[0].vectors)[attributed[0].rows_of(np.array(answer.item_ids))]
        np.testing.assert_allclose(answer.item_vectors, exact, atol=1e-3)
        assert (answer.explanation.reason, answer.explanation.rank) == ("EXCLUDED", 0)
        for asked, code, message in [
            ({"like_item_ids": [ids[0], UNKNOWN]}, "NOT_FOUND", r"like_item_ids\[1\] is not an item"),
            ({"like_item_ids": ids * 6}, "INVALID_ARGUMENT", "the limit is 16"),
            ({"like_item_ids": ids, "query_vectors": [Vector([1], "a")]}, "INVALID_ARGUMENT", "one of them"),
        ]:
            with pytest.raises(Refused, match=message) as refused:
                client.get(Request(**asked))
            assert refused.value.code == StatusCode[code]


def test_explain_gives_each_reason(shared, attributed, explain):
    ids, vectors = np.load(attributed[0].ids), np.load(attributed[0].vectors).astype(np.float32)
    request = {"like_item_ids": ids[[3, 700]].tolist()}
    scores = np.delete((vectors @ vectors[[3, 700]].T).max(1), [3, 700])
    order = np.argsort(-scores)
    ranking = np.delete(ids, [3, 700])[order].tolist()

    for rank, reason in (7, "RETURNED"), (240, "OUTSCORED"), (4100, "OUTSCORED"):
        it = explain(shared, request, ranking[rank - 1])
        assert (it["reason"], int(it["rank"]), it["rank_is"]) == (reason, rank, "COUNTED")
        assert it["score"] == pytest.approx(scores[order[rank - 1]], rel=1e-4)
    deep = explain(shared, request, ranking[14_000])
    assert (deep["rank_is"], int(deep["rank"])) == ("COUNTED", pytest.approx(14_001, abs=1))

    assert explain(shared, request, UNKNOWN)["reason"] == "UNKNOWN"
    best = ranking[0]
    bloom = base64.b64encode(bytes(SeenFilter.of([best]))).decode()
    for field, value in ("exclude_item_ids", [best]), ("exclude_bloom", bloom):
        it = explain(shared, request | {field: value}, best)
        assert it["reason"] == "EXCLUDED" and field in it["message"]

    conditions = [
        {"attribute": "regions", test: ["nowhere"], "allow_missing": test == "none_of"}
        for test in ("none_of", "any_of")
    ]
    it = explain(shared, request | {"filter": conditions}, best)
    assert (it["reason"], it["failed_conditions"]) == ("FILTERED_OUT", [1])

    table = parquet.read_table(attributed[0].attributes).to_pydict()
    rating = dict(zip(table["item_id"], table["age_rating"]))
    second = [item for item in ranking if rating[item] == 0][1]
    it = explain(shared, request | {"cap": {"attribute": "age_rating", "most": 1}}, second)
    assert (it["reason"], int(it["rank"])) == ("CAPPED", ranking.index(second) + 1)

    shared.takedown("add", [best])
    it = explain(shared, request | {"filter": conditions}, best)
    assert it["reason"] == "TAKEN_DOWN" and 'fails filter[1], on "regions"' in it["message"]


def test_explain_reads_a_line_of_a_record_and_refuses_a_misspelt_request(shared, attributed, tmp_path):
    load = shared.start_load(attributed[0], 50, 1)
    load.summary()
    line = next(line for line in load.record.read_text().splitlines() if '"response"' in line)
    (file := tmp_path / "line").write_text(line)
    printed = shared.run("explain", "--request", file, "--item", UNKNOWN).stdout
    assert "UNKNOWN" in printed and "The logged answer, of generation 1, lacked it." in printed
    for text in '{"item_ids": [1], "exclude": [2]}', f"{line}\n{line}":
        file.write_text(text)
        assert (
            "must hold one request"
            in shared.run("explain", "--request", file, "--item", 2, check=False).stderr
        )
