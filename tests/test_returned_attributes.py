"""`return_attributes` on a running cluster. tools/all_fields.py checks them through writes and faults."""

import json

import numpy as np
import pytest
import towers
from grpc import StatusCode
from outcomes import wait_for_missing
from pyarrow import parquet
from stored import make_store as made
from test_stored_formats import STORED, unpack

from genpin import Client, Condition, Refused, Request, Source, Writer
from harness.checker import check_answers, check_load
from harness.cluster import local_cluster
from harness.program import wait_until

NAMES = ["regions", "creator", "language", "seconds", "tags"]
TYPES = "--schema=rating=int64,title=string"


@pytest.fixture(scope="module")
def shared(tmp_path_factory, attributed):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1) as cluster:
        cluster.publish(attributed[0])
        yield cluster


def test_each_interface_returns_the_values_of_the_export(shared, attributed, tmp_path):
    history = attributed[0].first_requests(1)[0]["item_ids"]
    with Client.local(shared.directory) as client:
        answer = client.get(Request(history, sources=[Source(900), Source(100)], return_attributes=NAMES))
        nothing = client.get(Request(filter=[Condition("quality", min=2)], return_attributes=NAMES))
    rows = {row["item_id"]: row for row in parquet.read_table(attributed[0].attributes).to_pylist()}
    assert list(answer.attributes.items()) == [
        (name, [rows[i][name] for i in answer.item_ids]) for name in NAMES
    ]
    assert None in answer.attributes["language"] and [] in answer.attributes["tags"]
    assert nothing.attributes == {name: [] for name in NAMES}

    request = {"item_ids": history, "return_attributes": NAMES, "return_item_vectors": True}
    flags = ["--history", ",".join(map(str, history)), "--return-attributes", ",".join(NAMES)]
    printed = json.loads(shared.run("query", *flags, "--return-item-vectors", "--json").stdout)
    check_answers(shared, [(request, shared.query(request)[1]), (request, printed)]).require_pass()
    best = rows[answer.item_ids[0]]
    assert f'creator={best["creator"]}  language="{best["language"]}"' in shared.run("query", *flags).stdout

    towers.write_lines(tmp_path / "requests.jsonl", [request])
    for flags in ["--http"], ["--vary"]:
        load = shared.start_load(attributed[0], 20, 1, "--requests", tmp_path / "requests.jsonl", *flags)
        check_load(shared, load).require_pass()

    printed["attributes"][2]["values"].reverse()
    with pytest.raises(AssertionError, match="a value of language is stale or wrong"):
        check_answers(shared, [(request, printed)]).require_pass()


def test_an_explanation_shows_the_value_that_failed(shared, attributed):
    item = next(row for row in parquet.read_table(attributed[0].attributes).to_pylist() if row["regions"][1:])
    conditions = [Condition("regions", any_of="nowhere"), Condition("uploaded", max=0)]
    with Client.local(shared.directory) as client:
        told = client.get(Request(filter=conditions, explain_item_id=item["item_id"])).explanation
    assert told.message == (
        f'It fails filter[0], on "regions", for which it has {json.dumps(item["regions"])}. '
        f'It fails filter[1], on "uploaded", for which it has {item["uploaded"]}.'
    )


def test_each_wrong_name_gets_its_error(shared):
    with Client.local(shared.directory) as client:
        for names, message in [
            (["qualty"], 'return_attributes: there is no attribute "qualty"'),
            (["topic", "topic"], 'names "topic" twice'),
            ([7], "must be a list of names"),
        ]:
            with pytest.raises(Refused, match=message) as refused:
                client.get(Request(return_attributes=names))
            assert refused.value.code == StatusCode.INVALID_ARGUMENT


def test_a_partial_answer_has_the_values_of_its_items(shared):
    shared.kill(*shared.nodes("replica", shard=1))
    wait_for_missing(shared, [1])
    request = {"item_ids": [12], "return_attributes": NAMES}
    check_answers(shared, [(request, shared.query(request)[1])]).require_pass()


def titles(cluster, *items):
    """All others are excluded."""
    others = np.setdiff1d([*made.CATALOG, *made.ADDED], items).tolist()
    with Client.local(cluster.directory) as client:
        answer = client.get(
            Request([1], exclude_item_ids=others, require_complete=True, return_attributes="title")
        )
    return dict(zip(answer.item_ids, answer.attributes["title"]))


def add(cluster, seed, titles):
    np.save(vectors := cluster.directory / "vectors.npy", made.vectors_of(seed)[: len(titles)])
    np.save(ids := cluster.directory / "ids.npy", list(titles))
    files = "--vectors", vectors, "--ids", ids, *made.titled(cluster, titles)
    position = cluster.run("items add", "--training-run", f"run{seed}", *files, "--unsealed").stdout.split()[
        -1
    ]
    wait_until(lambda: cluster.query({"min_position": position})[0] == 200, "the upload")


def test_strings_that_only_the_item_log_has_outlast_a_publish_and_a_restart(tmp_path):
    with local_cluster(tmp_path / "cluster", 2, 1) as cluster:
        built = dict.fromkeys(made.CATALOG, "built")
        made.publish(cluster, made.sealed_export(tmp_path / "0", 0), [*made.titled(cluster, built), TYPES])
        add(cluster, 0, {5001: "größer"})
        with Writer.local(cluster.directory) as writer:
            long = [f"{item}" * 400_000 for item in range(102, 106)]
            writer.set_attributes(
                [100, 5002, *range(102, 106)], {"title": ["", "set before its upload", *long]}
            )
        assert titles(cluster, 100, 101, 102, 5001) == {100: "", 101: "built", 102: long[0], 5001: "größer"}
        with pytest.raises(Refused, match="over 4 MiB"):
            titles(cluster, *range(102, 106))

        # The change of 5002 lies before this export, which lacks the item.
        flags = [*made.titled(cluster, built), TYPES, *made.position(cluster)]
        staged = made.publish(cluster, made.sealed_export(tmp_path / "1", 1), flags, "--no-wait")
        cluster.wait_for_status("the hold", lambda status: status["held_for"] == ["lost-writes"])
        cluster.run("accept", staged, "--for", "lost-writes")
        cluster.wait_for_status("the cutover", lambda status: status["serving"] == staged)
        add(cluster, 1, {5002: "uploaded", 5003: "uploaded"})
        cluster.kill(*cluster.nodes("replica"))
        cluster.restart(*cluster.nodes("replica"))
        wait_until(lambda: cluster.query(made.USER | {"min_generation": staged})[0] == 200, "an answer")
        assert titles(cluster, 5002, 5003) == {5002: "set before its upload", 5003: "uploaded"}


def test_what_0_7_0_wrote_is_refused_only_where_its_text_is_gone(tmp_path):
    with local_cluster(unpack(STORED / "strings-0.7.0.tar.xz", tmp_path), 2, 1) as cluster:
        numbers = made.USER | {"return_attributes": ["rating"]}
        answer = wait_until(lambda: (reply := cluster.query(numbers))[0] == 200 and reply[1], "an answer")
        assert answer["attributes"][0]["values"] == [{"ints": ["7"]}] * len(made.CATALOG)
        with pytest.raises(Refused, match="index was built before 0.8.0") as refused:
            titles(cluster, 102)
        assert refused.value.code == StatusCode.FAILED_PRECONDITION

        # Only an item on the other shard than 100's has its string, unless the build deals them otherwise.
        export = made.sealed_export(tmp_path / "1", 1)
        for holder in made.CATALOG:
            given = made.titled(cluster, dict.fromkeys(made.CATALOG, "new") | {holder: "common"})
            index = export.build_index(2, tmp_path / f"index-{holder}", *given, TYPES, "--dealing", "random")
            shard_of = dict(zip(made.CATALOG, np.load(index / "item_shards.npy")))
            if shard_of[holder] != shard_of[100]:
                break
        files = "--tower", export.tower, "--index", index, "--histories", export.histories
        cluster.run("publish", *files, "--accept-cost")
        assert titles(cluster, 100, 102) == {100: "common", 102: "new"}
        with pytest.raises(Refused, match='before 0.8.0 wrote the "title" of item 101'):
            titles(cluster, 100, 101)
        cluster.run("items set", *made.titled(cluster, {101: "gone"}))
        assert titles(cluster, 101) == {101: "gone"}
