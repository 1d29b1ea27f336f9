"""Requests with sources on a running cluster, through each interface. tools/all_fields.py draws many more."""

import json
import re

import numpy as np
import pyarrow as pa
import pytest
import towers
from grpc import StatusCode
from outcomes import wait_for_missing
from pyarrow import parquet

from genpin import Cap, Client, Condition, Refused, Request, Source, Vector
from harness.checker import check_answers, check_load
from harness.cluster import local_cluster
from harness.item_log import home_shards

MILD = {"attribute": "age_rating", "max": 12}
GOOD = {"attribute": "quality", "min": 0.9}
UNKNOWN = -5


@pytest.fixture(scope="module")
def shared(tmp_path_factory, attributed):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1) as cluster:
        cluster.publish(attributed[0])
        yield cluster


@pytest.fixture(scope="module")
def page(attributed):
    history = attributed[0].first_requests(1)[0]["item_ids"]
    sources = [{"count": 200}, {"count": 50, "filter": [GOOD]}, {"count": 200, "like_item_ids": history[:2]}]
    return {
        "item_ids": history,
        "filter": [MILD],
        "cap": {"attribute": "creator", "most": 3},
        "sources": sources,
    }


def ids_of(answer):
    return list(map(int, answer["itemIds"]))


def test_each_interface_gives_the_same_page(shared, attributed, page, tmp_path):
    history, posted = page["item_ids"], shared.query(page)[1]
    assert posted["sourceIndex"] == [0] * 200 + [1] * 50 + [2] * 200
    flags = ["--history", ",".join(map(str, history)), "--cap", "creator=3"]
    flags += ["--filter", json.dumps([MILD]), "--sources", json.dumps(page["sources"])]
    printed = json.loads(shared.run("query", *flags, "--json").stdout)
    check_answers(shared, [(page, posted), (page, printed)]).require_pass()
    assert shared.run("query", *flags).stdout.splitlines()[202].split()[:3] == [
        "201",
        posted["itemIds"][200],
        "1",
    ]

    sources = [
        Source(200),
        Source(50, [Condition("quality", min=0.9)]),
        Source(200, like_item_ids=np.array(history[:2])),
    ]
    with Client.local(shared.directory) as client:
        answer = client.get(
            Request(history, filter=[Condition("age_rating", max=12)], cap=Cap("creator", 3), sources=sources)
        )
    assert (answer.item_ids, answer.source_index) == (ids_of(posted), posted["sourceIndex"])

    towers.write_lines(tmp_path / "page.jsonl", [page])
    unfiltered = [{"count": 200, "like_item_ids": []}, page["sources"][2]]
    parquet.write_table(pa.Table.from_pylist([page | {"sources": unfiltered}]), tmp_path / "page.parquet")
    for file, *flags in ["page.jsonl", "--http"], ["page.jsonl", "--vary"], ["page.parquet", "--unary"]:
        load = shared.start_load(attributed[0], 20, 1, "--requests", tmp_path / file, *flags)
        check_load(shared, load).require_pass()
        assert '"source_index"' in load.record.read_text()


def test_the_checker_judges_each_source_by_what_the_earlier_ones_took(shared, page):
    request = page | {"sources": [{"count": 200}, {"count": 200}]}
    right = shared.query(request)[1]
    check_answers(shared, [(request, right)]).require_pass()

    def second_is(other):
        return right | {name: right[name][:200] + other[name][:200] for name in ("itemIds", "scores")}

    alone = {name: value for name, value in page.items() if name != "sources"}
    with_its_own_cap = shared.query(alone | {"exclude_item_ids": right["itemIds"][:200]})[1]
    swapped = right | {name: right[name][200:] + right[name][:200] for name in ("itemIds", "scores")}
    for wrong, finding in [
        (second_is(right), "appears twice"),
        (second_is(with_its_own_cap), "more items than the cap"),
        (swapped, "recall is"),
        (right | {"sourceIndex": []}, "source_index"),
    ]:
        with pytest.raises(AssertionError, match=finding):
            check_answers(shared, [(request, wrong)]).require_pass()


def test_unknown_liked_items_are_skipped(shared, page):
    liked = page["item_ids"][0]
    none, some = {"count": 9, "like_item_ids": [UNKNOWN]}, {"count": 9, "like_item_ids": [UNKNOWN, liked]}
    answer = shared.query({"sources": [none, some]})[1]
    assert (answer["sourceIndex"], answer["vectorIndex"]) == ([1] * 9, [1] * 9)
    assert ids_of(answer) == ids_of(shared.query({"like_item_ids": [liked], "count": 9})[1])
    code, empty = shared.query({"sources": [none], "explain_item_id": liked})
    assert (code, empty["itemIds"], empty["explanation"]["reason"]) == (200, [], "NO_VECTOR")


def test_an_explanation_tells_of_the_source_that_came_nearest(shared, page, tmp_path):
    good_first = {"item_ids": page["item_ids"], "sources": [{"count": 5, "filter": [GOOD]}, {"count": 5}]}
    answer = ids_of(shared.query(good_first)[1])
    told = shared.query(good_first | {"explain_item_id": answer[7]})[1]["explanation"]
    assert (told["reason"], told["sourceIndex"], told["rank"]) == ("RETURNED", 1, "3")

    poor = {"item_ids": page["item_ids"], "filter": [{"attribute": "quality", "max": 0.5}]}
    (tmp_path / "request.json").write_text(json.dumps(good_first))
    item = ids_of(shared.query(poor)[1])[-1]
    printed = shared.run("explain", "--request", tmp_path / "request.json", "--item", item).stdout
    failure = r'It fails the source.s filter\[0\], on "quality", for which it has 0\.\d+\.'
    assert re.search(f"OUTSCORED\nIn source 0: {failure} In source 1: ", printed)
    assert "source 1\nscore" in printed


def test_each_wrong_request_gets_its_error(shared, attributed):
    five = [Vector([1 + number] + [0] * 127, attributed[0].training_run) for number in range(5)]
    with Client.local(shared.directory) as client:
        for asked, message in [
            ({"sources": [Source(1), Source(0)]}, r"sources\[1\] has no count"),
            ({"sources": [Source(1)], "count": 200}, "each has its own count"),
            ({"sources": [Source(1)], "min_per_vector": 1}, "min_per_vector and sources"),
            ({"sources": [Source(1)] * 9}, "9 sources; the limit is 8"),
            ({"sources": [Source(2**31)] * 2}, "add up to 4294967296; the limit is 2000"),
            ({"sources": [Source(1), Source(1, like_item_ids=range(16))]}, "17 vectors in all"),
            ({"sources": [Source(1)] * 4, "query_vectors": five}, "20 vectors in all"),
            (
                {"sources": [Source(1), Source(1, [Condition("qualty", min=1)])]},
                r'sources\[1\].*no attribute "qualty"',
            ),
            ({"sources": [{"count": 1}]}, "sources must be a list of Sources"),
        ]:
            with pytest.raises(Refused, match=message) as refused:
                client.get(Request(**asked))
            assert refused.value.code == StatusCode.INVALID_ARGUMENT


def test_a_liked_item_that_may_be_on_a_missing_shard_is_not_skipped(shared, page):
    shared.kill(*shared.nodes("replica", shard=1))
    wait_for_missing(shared, [1])
    unknown = UNKNOWN - np.arange(40)
    liked = unknown[home_shards(unknown, shared.shards) == 1][:1].tolist()
    code, refusal = shared.query({"sources": [{"count": 5}, {"count": 5, "like_item_ids": liked}]})
    assert (code, refusal["reason"]) == (503, "LIKE_ITEM_IDS")
    assert "sources[1].like_item_ids[0]" in refusal["message"]
    request = page | {"sources": page["sources"][:2]}
    answer = shared.query(request)[1]
    assert answer["missingShards"] == [1]
    check_answers(shared, [(request, answer)]).require_pass()
