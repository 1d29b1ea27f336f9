"""Boosts on a running cluster, through each interface. tools/all_fields.py draws many more."""

import json
import math
from datetime import UTC, datetime, timedelta

import numpy as np
import pyarrow as pa
import pytest
import towers
from grpc import StatusCode
from pyarrow import parquet

from genpin import Boost, Client, Condition, Refused, Request, Source
from harness.attribute_workload import DAY, NOW
from harness.checker import check_answers, check_load
from harness.cluster import local_cluster
from harness.recording_writer import RecordingWriter

GOOD = {"weight": 0.2, "attribute": "quality"}
FRESH = {"weight": 0.3, "attribute": "uploaded", "origin": NOW, "half_life": DAY}
GERMAN = {"weight": 0.1, "when": [{"attribute": "language", "any_of": ["de"]}]}


@pytest.fixture(scope="module")
def shared(tmp_path_factory, attributed):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1) as cluster:
        cluster.publish(attributed[0])
        yield cluster


@pytest.fixture(scope="module")
def user(attributed):
    return {"item_ids": attributed[0].first_requests(1)[0]["item_ids"]}


def ids_of(answer):
    return list(map(int, answer["itemIds"]))


def test_each_interface_gives_the_same_answer(shared, attributed, user, tmp_path):
    request = user | {"boosts": [GOOD, FRESH, GERMAN]}
    posted = shared.query(request)[1]
    flags = ["--history", ",".join(map(str, user["item_ids"])), "--boosts", json.dumps(request["boosts"])]
    printed = json.loads(shared.run("query", *flags, "--json").stdout)
    check_answers(shared, [(request, posted), (request, printed)]).require_pass()

    boosts = [
        Boost(0.2, attribute="quality"),
        Boost(
            0.3, attribute="uploaded", origin=datetime.fromtimestamp(NOW, UTC), half_life=timedelta(days=1)
        ),
        Boost(np.float32(0.1), when=[Condition("language", any_of="de")]),
    ]
    with Client.local(shared.directory) as client:
        assert client.get(Request(**user, boosts=boosts)).item_ids == ids_of(posted)
        in_a_source = Request(**user, boosts=boosts[:1], sources=[Source(200, boosts=boosts[1:])])
        assert client.get(in_a_source).item_ids == ids_of(posted)

    towers.write_lines(tmp_path / "boosted.jsonl", [request])
    parquet.write_table(pa.Table.from_pylist([request]), tmp_path / "boosted.parquet")
    for file, *flags in ["boosted.jsonl", "--http", "--vary"], ["boosted.parquet"]:
        load = shared.start_load(attributed[0], 20, 1, "--requests", tmp_path / file, *flags)
        check_load(shared, load).require_pass()
        assert '"boosts"' in load.record.read_text()


def test_the_checker_judges_by_the_whole_score(shared, attributed, user):
    request, plain = user | {"boosts": [GOOD]}, shared.query(user)[1]
    qualities = parquet.read_table(attributed[0].attributes, columns=["item_id", "quality"]).to_pydict()
    quality = dict(zip(qualities["item_id"], qualities["quality"]))
    rescored = sorted(
        ((score + 0.2 * quality[i], i) for score, i in zip(plain["scores"], ids_of(plain))), reverse=True
    )
    for wrong, finding in [
        ({}, "scores are not"),
        (dict(zip(["scores", "itemIds"], zip(*rescored))), "recall is"),
    ]:
        with pytest.raises(AssertionError, match=finding):
            check_answers(shared, [(request, plain | {"appliedFields": [25]} | wrong)]).require_pass()


def test_an_explanation_has_the_whole_score_and_its_rank(shared, user, tmp_path):
    request = user | {"boosts": [GOOD, FRESH]}
    longer = shared.query(request | {"count": 400})[1]
    told = shared.query(request | {"explain_item_id": longer["itemIds"][299]})[1]["explanation"]
    assert (told["reason"], told["rankIs"]) == ("OUTSCORED", "COUNTED")
    assert 300 <= int(told["rank"]) <= 303
    assert told["score"] == pytest.approx(longer["scores"][299], abs=1e-5)
    assert 0 < told["boost"] < 0.5
    (tmp_path / "request.json").write_text(json.dumps(request))
    printed = shared.run("explain", "--request", tmp_path / "request.json", "--item", longer["itemIds"][299])
    assert f"of which boosts give {told['boost']:.6g}" in printed.stdout


def test_each_wrong_boost_gets_its_error(shared):
    with Client.local(shared.directory) as client:
        for boosts, message in [
            ([Boost(1)] * 5, "5 boosts; the limit is 4"),
            ([Boost(1), Boost(math.nan)], r"boosts\[1\]: weight is not finite"),
            ([Boost(1e39)], "weight is not finite"),
            ([Boost(1, attribute="uploaded", origin=math.inf, half_life=1)], "origin is not finite"),
            ([Boost(1, attribute="uploaded", half_life=-1)], "half_life is negative"),
            ([Boost(1, attribute="uploaded", half_life=0)], "must be a list of"),
            ([Boost(1, attribute="uploaded", origin=5)], "origin means nothing without a half_life"),
            ([Boost(1, half_life=1)], "half_life needs an attribute"),
            ([Boost(1, attribute="language")], '"language" is a string'),
            ([Boost(1, attribute="tags")], '"tags" is a list of int64s'),
            ([Boost(0, attribute="qualty")], 'no attribute "qualty"'),
            ([Boost(1, when=[Condition("quality")])], "when: .* tests nothing"),
            ([Boost(1, when=[Condition("quality", min=0)] * 129)] * 2, "258 conditions"),
        ]:
            for request in Request(boosts=boosts), Request(sources=[Source(1), Source(1, boosts=boosts)]):
                with pytest.raises(Refused, match=message) as refused:
                    client.get(request)
                assert refused.value.code == StatusCode.INVALID_ARGUMENT


def test_json_takes_a_request_that_is_at_every_limit(shared):
    """Its features are only counted, since the tower is not run. See journal/bugs/B3340."""
    nested = {"either": [{"all": [{"attribute": "quality", "min": 0}]}] * 255}
    request = {
        "features": {f"feature {number}": {"ints": [1]} for number in range(4096)},
        "query_vectors": [{"training_run": str(number % 4), "values": [1]} for number in range(64)],
        "filter": [nested],
        "cap": {"attribute": "creator", "most": 3},
        "boosts": [GOOD] * 4,
        "sources": [{"count": 1, "boosts": [GOOD] * 4}] * 8,
    }
    assert "query_vectors" in shared.query(request)[1]["message"]


def test_a_value_that_is_set_far_above_all_others_comes_first_at_once(shared, attributed, user):
    request = user | {"boosts": [GOOD]}
    away = {"query_vectors": [{"training_run": attributed[0].training_run}]}
    away["query_vectors"][0]["values"] = [
        -x for x in shared.query(user | {"return_user_vector": True})[1]["userVector"]
    ]
    worst = ids_of(shared.query(away)[1])[0]
    with RecordingWriter(shared, list(attributed)) as writer:
        writer.set_attributes([worst], {"quality": [1e9]})
    answer = shared.query(request)[1]
    assert ids_of(answer)[0] == worst
    check_answers(shared, [(request, answer)]).require_pass()
