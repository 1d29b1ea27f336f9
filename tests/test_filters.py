"""Filters, caps and Bloom filters on a running cluster, through each interface."""

import base64
import json
import re
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from grpc import StatusCode
from pyarrow import parquet

from genpin import Cap, Client, Condition, Either, Refused, Request, SeenFilter
from harness import program
from harness.checker import check_answers, check_load, checked_load
from harness.seen_workload import with_seen

GERMAN = [{"attribute": "regions", "any_of": ["DE"]}]


@pytest.fixture(scope="module")
def traffic(attributed, tmp_path_factory):
    """The reference filters, of which a tenth also exclude 3,000 of the user's best."""
    requests = list(map(json.loads, attributed[0].filtered_requests.read_text().splitlines()))
    requests[:100] = [own | seen for own, seen in zip(requests, with_seen(attributed[0], 100, 3000))]
    path = tmp_path_factory.mktemp("traffic") / "requests.jsonl"
    path.write_text("\n".join(map(json.dumps, requests)))
    return path


def test_filtered_answers_are_right_through_a_rollout_and_a_lost_shard(start_cluster, attributed, traffic):
    cluster = start_cluster(4, 1)
    cluster.publish(attributed[0])
    with checked_load(cluster, attributed[0], "--requests", traffic, "--sample", 1500, rate=100) as load:
        cluster.publish(attributed[1])
        program.wait_until(lambda: cluster.total("gateway", "genpin_audited_total") > 0, "an audit")
        cluster.kill(*cluster.nodes("replica", shard=2))
    assert set(load.events()["generation"]) >= {1, 2}
    assert load.summary()["partial"] > 0
    assert "INVALID_ARGUMENT" not in load.summary()["refusals"]
    assert cluster.total("gateway", "genpin_answers_under_floor_total") == 0


def test_the_trial_holds_a_requirement_that_live_requests_do_not_meet(start_cluster, attributed):
    cluster = start_cluster(1, 1)
    cluster.publish(attributed[0])
    cluster.wait_for_traffic(cluster.start_load(attributed[0], 100, 3600))
    cluster.wait_for_status("the traffic to show", lambda status: status["requests_per_second"] > 10)
    staging = cluster.start_publish(attributed[0], "--require-filter", "regions", "--no-wait")
    assert "regions (required)" in staging.result().stderr
    status = cluster.wait_for_status("a hold", lambda status: status["held"])
    assert status["held_for"] == ["refusals"]
    assert 'no condition on "regions"' in status["waiting_for"]


def test_an_either_passes_by_any_branch_in_each_interface(cluster, attributed, tmp_path):
    cluster.publish(attributed[0])
    history = attributed[0].first_requests(1)[0]["item_ids"]
    either = Either([[Condition("regions", any_of="DE")], [Condition("age_rating", min=18)]])
    with Client.local(cluster.directory) as client:
        answer = client.get(Request(history, filter=[either]))
        alone = [set(client.get(Request(history, filter=branch)).item_ids) for branch in either.branches]
        neither = [Condition("regions", none_of="DE"), Condition("age_rating", max=12)]
        failing = client.get(Request(history, filter=neither)).item_ids[0]
    assert set(answer.item_ids) <= alone[0] | alone[1] and not any(
        set(answer.item_ids) <= own for own in alone
    )

    asked = [{"either": [{"all": GERMAN}, {"all": [{"attribute": "age_rating", "min": 18}]}]}]
    request = {"item_ids": history, "filter": asked}
    flags = "--history", ",".join(map(str, history)), "--filter", json.dumps(asked), "--json"
    printed, posted = json.loads(cluster.run("query", *flags).stdout), cluster.query(request)[1]
    check_answers(cluster, [(request, printed), (request, posted)]).require_pass()
    assert list(map(int, posted["itemIds"])) == answer.item_ids

    (tmp_path / "one.jsonl").write_text(json.dumps(request))
    told = cluster.run("explain", "--request", tmp_path / "one.jsonl", "--item", failing).stdout
    branches = (
        r'either\[0\] on "regions", for which it has .+; either\[1\] on "age_rating", for which it has \d+'
    )
    assert re.search(rf"filter\[0\], in every branch \({branches}\)", told)
    load = cluster.start_load(attributed[0], 50, 1, "--requests", tmp_path / "one.jsonl", "--vary")
    check_load(cluster, load).require_pass()
    assert load.summary()["complete"] > 0

    status, refusal = cluster.query({"item_ids": history, "filter": [{"either": [{"all": GERMAN}, {}]}]})
    assert status == 400 and "either[1]: a branch needs a condition" in refusal["message"]


def test_each_interface_filters_alike(cluster, attributed, traffic, tmp_path):
    cluster.publish(attributed[0])
    history = attributed[0].first_requests(1)[0]["item_ids"]
    with Client.local(cluster.directory) as client:
        asked = {"filter": [Condition("regions", any_of="DE")], "cap": Cap("creator", 2)}
        seen = SeenFilter.of(client.get(Request(history, count=50, **asked)).item_ids)
        answer = client.get(Request(history, exclude_bloom=seen, **asked))
    assert answer.training_run == attributed[0].training_run

    request = {"item_ids": history, "filter": GERMAN, "cap": {"attribute": "creator", "most": 2}}
    request["exclude_bloom"] = base64.b64encode(bytes(seen)).decode()
    (tmp_path / "seen").write_bytes(bytes(seen))
    flags = "--filter", json.dumps(GERMAN), "--cap", "creator=2", "--exclude-bloom", tmp_path / "seen"
    printed = cluster.run("query", "--history", ",".join(map(str, history)), *flags, "--json").stdout
    posted = cluster.query(request)[1]
    check_answers(cluster, [(request, json.loads(printed)), (request, posted)]).require_pass()
    assert (list(map(int, posted["itemIds"])), posted["trainingRun"]) == (
        answer.item_ids,
        answer.training_run,
    )

    parquet.write_table(
        pa.Table.from_pylist([request | {"exclude_bloom": bytes(seen)}]), tmp_path / "one.parquet"
    )
    for file, interface in (traffic, "--http"), (tmp_path / "one.parquet", "--unary"):
        load = cluster.start_load(attributed[0], 50, 1, "--requests", file, interface)
        check_load(cluster, load).require_pass()
        assert '"filter"' in load.record.read_text()

    for fields, message in [
        ({"filter": [{"either": []}]}, "a condition needs an attribute, or else an either with a branch"),
        ({"filter": [{"attribute": "regoins", "any_of": ["DE"]}]}, 'no attribute "regoins"'),
        ({"filter": [{"attribute": "regions", "any_of": []}]}, "tests nothing"),
        ({"filter": [{"attribute": "creator", "none_of": ["7"]}]}, "is an int64"),
        ({"filter": [{"attribute": "creator", "none_of_ints": list(range(50_001))}]}, "the most is 50000"),
        ({"cap": {"attribute": "creator"}}, "at least 1"),
        ({"exclude_bloom": "AAAA"}, "a multiple of 32"),
    ]:
        status, refusal = cluster.query(fields)
        assert (status, message in refusal["message"]) == (400, True), refusal


def test_a_required_filter_and_an_attribute_in_use_outlast_a_careless_publish(cluster, attributed, exports):
    unknown = cluster.start_publish(exports[0], "--require-filter", "regions").result()
    assert 'the index has no attribute "regions"' in unknown.stderr
    cluster.publish(attributed[0], "--require-filter", "regions")
    with Client.local(cluster.directory) as client:
        with pytest.raises(Refused, match='no condition on "regions"') as refused:
            client.get(Request([1], filter=[Condition("age_rating", max=12)]))
        assert refused.value.code == StatusCode.INVALID_ARGUMENT
        assert client.get(Request([1], filter=[Condition("regions", any_of="DE")])).item_ids
    cluster.publish(exports[1], "--no-wait")
    status = cluster.wait_for_status("a hold", lambda status: "attributes" in status["held_for"])
    assert (status["serving"], status["held_for"]) == (1, ["attributes", "required-filter"])


# Neither is large enough to count as costly by its size.
@pytest.mark.parametrize(
    "costly",
    [Request([1], exclude_bloom=b"\xff" * 32), Request([1], count=500, cap=Cap("creator", 1))],
    ids=["bloom", "cap"],
)
def test_a_client_who_has_most_items_scored_waits_behind_the_others(start_cluster, attributed, costly):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(attributed[0])
    (gateway,) = cluster.nodes("gateway")
    greedy = [costly] * 256
    with Client(gateway.grpc) as client, ThreadPoolExecutor(1) as sender:
        sent = sender.submit(client.get_many, greedy)

        def waits():
            nonlocal sent
            if sent.done():
                sent = sender.submit(client.get_many, greedy)
            return gateway.metrics()['genpin_admission_waiting{class="costly"}']

        program.wait_until(waits, "its requests to wait as costly")
