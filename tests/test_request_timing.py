"""`return_timing` and the log of slow requests tell where a request's time went."""

import json
import ssl
from urllib.error import HTTPError
from urllib.request import Request as HttpRequest
from urllib.request import urlopen

import grpc
import pytest

from genpin import Client, Request
from genpin.v1 import candidates_pb2 as pb
from harness.cluster import local_cluster
from harness.program import wait_until

STEPS = ["gather", "plan", "join", "hedge", "network", "replica", "merge"]
VIEW = 987654321012345


@pytest.fixture(scope="module")
def secured(exports, tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1, "--tls") as cluster:
        cluster.publish(exports[0])
        cluster.wait_until_ready()
        yield cluster


def trace(number):
    return f"00-{number:032x}-b7ad6b7169203331-01"


def log_of(cluster):
    return "".join(path.read_text() for path in cluster.directory.rglob("gateway*.log"))


def line_with(cluster, words):
    line = wait_until(lambda: [line for line in log_of(cluster).splitlines() if words in line], words)[0]
    return dict(pair.split("=") for pair in line.split("slow request: ")[1].split())


def post(cluster, request, traceparent):
    gateway = cluster.nodes("gateway")[0]
    context = ssl.create_default_context(cafile=gateway.authority)
    url, headers = f"https://{gateway.http}/v1/candidates", {"Traceparent": traceparent}
    try:
        with urlopen(HttpRequest(url, json.dumps(request).encode(), headers), context=context) as reply:
            return json.load(reply)
    except HTTPError as refusal:
        with refusal:
            return json.load(refusal)


def test_every_interface_gives_steps_that_add_up(secured, tmp_path):
    replicas = {node.name for node in secured.nodes("replica")}
    with Client.local(secured.directory) as client:
        plain = client.get(Request([VIEW]))
        timed = client.get(Request([VIEW], return_timing=True))
        liked = client.get(Request(like_item_ids=plain.item_ids[:1], return_timing=True))
    assert plain.timing is None and timed.item_ids[:10] == plain.item_ids[:10]
    for timing in timed.timing, liked.timing:
        assert [step for step in timing.steps if step != "later_rounds"] == STEPS
        assert 0 <= timing.total_micros - sum(timing.steps.values()) <= len(timing.steps)
        assert 0 < timing.in_replica_micros <= timing.slowest_replica_micros < timing.total_micros
        assert timing.slowest_replica in replicas and timing.gateway == secured.nodes("gateway")[0].name

    answer = secured.query({"return_timing": True})[1]
    assert answer["appliedFields"] == [29] and answer["timing"]["rounds"] >= 1
    assert secured.query({"return_timing": "soon"})[0] == 400
    assert "The slowest replica" in secured.run("query", "--return-timing").stdout
    (path := tmp_path / "request.jsonl").write_text(json.dumps({"item_ids": [12], "return_timing": True}))
    assert "timing" in json.loads(secured.run("explain", "--request", path, "--item", 12, "--json").stdout)
    secured.run("load", "--requests", path, "--rate", 20, "--seconds", 1)


def test_a_slow_refusal_is_logged_with_its_trace_and_nothing_of_the_user(secured):
    request = {"item_ids": [VIEW], "routing_id": "someone", "min_position": 10**6, "timeout_ms": 400}
    assert "code" in post(secured, request, "someone")
    assert "code" in post(secured, request, trace(1))
    credentials = grpc.ssl_channel_credentials((secured.directory / "certs/client/ca.pem").read_bytes())
    with grpc.secure_channel(secured.nodes("gateway")[0].grpc, credentials) as channel:
        sent = pb.CandidatesRequest(**request).SerializeToString()
        with pytest.raises(grpc.RpcError):
            channel.unary_unary("/genpin.v1.Candidates/GetCandidates")(
                sent, metadata=[("traceparent", trace(2))]
            )
        batch = pb.RequestBatch(requests=[request]).SerializeToString()
        stream = channel.stream_stream("/genpin.v1.Candidates/StreamCandidates")
        assert list(stream(iter([batch]), metadata=[("traceparent", trace(3))]))
    for number in 1, 2, 3:
        line = line_with(secured, trace(number))
        assert line["outcome"] != "OK" and int(line["total_us"]) >= 100_000
    assert str(VIEW) not in log_of(secured) and "someone" not in log_of(secured)


def test_the_wait_for_a_paused_replica_is_not_blamed_on_another(secured):
    paused, sound = secured.nodes("replica")
    secured.pause(paused)
    try:
        answer = post(secured, {"return_timing": True}, trace(4))
    finally:
        secured.resume(paused)
    steps = {step["name"]: step.get("micros", 0) for step in answer["timing"]["steps"]}
    assert answer["partial"] and answer["timing"]["slowestReplica"] == sound.name
    assert max(steps, key=steps.get) == "missing_shards"
    assert line_with(secured, trace(4))["outcome"] == "OK"
