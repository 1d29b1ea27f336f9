"""The request API on a real cluster: each interface of `load`, `query`, reflection and the C++ client."""

import json
import queue
import re
import subprocess
import sys
import time
from contextlib import closing
from http.client import HTTPConnection

import grpc
import pytest
from google.protobuf.descriptor_pb2 import FileDescriptorProto
from google.protobuf.empty_pb2 import Empty
from google.protobuf.unknown_fields import UnknownFieldSet

from genpin import Client, Refused, Request
from genpin.v1 import candidates_pb2 as pb
from harness.checker import check_load
from harness.cluster import local_cluster
from harness.program import GENPIN, ROOT


@pytest.fixture(scope="module")
def served(tmp_path_factory, indexes, exports):
    directory = tmp_path_factory.mktemp("cluster")
    with local_cluster(directory, 2, 1, "--gateways", 2, indexes=indexes) as cluster:
        cluster.publish(exports[0])
        cluster.wait_until_ready()
        yield cluster


@pytest.mark.parametrize("flags", [[], ["--unary"], ["--http"]])
def test_load_records_right_answers_from_both_gateways(served, exports, flags):
    load = served.start_load(exports[0], 100, 2, *flags)
    summary = load.summary()
    assert summary["complete"] == summary["sent"] == len(load.events()) > 100
    assert set(load.events()["gateway"]) == {0, 1}
    check_load(served, load).require_pass()


def test_load_gives_requests_its_timeout(served, exports):
    load = served.start_load(exports[0], 100, 1, "--timeout-ms", 900)
    load.summary()
    assert {json.loads(line)["request"]["timeout_ms"] for line in load.record.open()} == {900}


def test_load_refuses_a_bad_record_path_before_it_runs(served, exports, tmp_path):
    traffic = ["--requests", exports[0].requests, "--rate", 1, "--seconds", 10_000]
    result = served.run("load", *traffic, "--record", tmp_path / "absent" / "record", check=False)
    assert result.returncode == 1
    assert "absent/record" in result.stderr


def test_query_passes_on_its_flags_and_explains_failures(served):
    history = ["--history", "-12,9007199254740993", "--weights", "0.5,2", "--json"]
    answer = json.loads(served.run("query", *history).stdout)
    assert (
        served.query({"item_ids": [-12, 2**53 + 1], "weights": [0.5, 2]})[1]["itemIds"] == answer["item_ids"]
    )
    rest = json.loads(served.run("query", *history, "--exclude", answer["item_ids"][0], "--count", 3).stdout)
    assert rest["item_ids"] == answer["item_ids"][1:4]
    assert "not a signed 64-bit id" in served.run("query", "--history", "1,x", check=False).stderr
    for feature in ({"floats": [None]}, {"flaots": [1]}):
        assert (
            "--features"
            in served.run("query", "--features", json.dumps({"hour": feature}), check=False).stderr
        )
    assert '"any_of_ints": [' in served.run("query", "--filter", "tier=1", check=False).stderr
    assert '{"floats": [' in served.run("query", "--features", '{"hour": 2}', check=False).stderr
    assert "min_generation" in served.run("query", "--min-generation", 99, check=False).stderr


@pytest.mark.parametrize("padding", [62, 63])
def test_a_refusal_that_cuts_a_name_inside_a_character_spares_the_rest_of_its_stream(served, padding):
    features = {"x" * padding + "视频": pb.Feature(ints=[1], floats=[1])}
    requests = [pb.CandidatesRequest(tag=1, features=features), pb.CandidatesRequest(tag=2)]
    with grpc.insecure_channel(served.nodes("gateway")[0].grpc) as channel:
        call = channel.stream_stream("/genpin.v1.Candidates/StreamCandidates")
        replies = call(iter([pb.RequestBatch(requests=requests).SerializeToString()]), timeout=60)
        outcomes = pb.ResponseBatch.FromString(b"".join(replies))
    assert [(refusal.tag, refusal.code) for refusal in outcomes.refusals] == [(1, 3)]
    assert [response.tag for response in outcomes.responses] == [2]


def test_a_refusal_names_the_requests_own_demand(served):
    with Client.local(served.directory) as client:
        with pytest.raises(Refused) as refused:
            client.get(Request([1], min_generation=99))
        assert refused.value.reason == "MIN_GENERATION"
        replica = served.nodes("replica")[0]
        served.kill(replica)
        (streamed,) = client.get_many([Request([1], require_complete=True)])
        served.restart(replica)
        served.wait_until_ready()
    assert streamed.reason == "REQUIRE_COMPLETE"


def fields(message, number):
    return [
        field.data for field in UnknownFieldSet(Empty.FromString(message)) if field.field_number == number
    ]


@pytest.mark.parametrize("version", ["v1", "v1alpha"])
def test_reflection_describes_the_api_and_nothing_internal(served, version):
    list_services = b"\x3a\x00"
    describe = [
        b"\x22" + bytes([len(name)]) + name for name in (b"genpin.v1.Candidates", b"genpin.pb.Manifest")
    ]
    with grpc.insecure_channel(served.nodes("gateway")[0].grpc) as channel:
        call = channel.stream_stream(f"/grpc.reflection.{version}.ServerReflection/ServerReflectionInfo")
        listing, public, internal = call(iter([list_services, *describe]), timeout=60)
    services = [fields(service, 1)[0] for service in fields(fields(listing, 6)[0], 1)]
    assert services == [b"genpin.v1.Candidates", b"grpc.health.v1.Health"]
    file = FileDescriptorProto.FromString(fields(fields(public, 4)[0], 1)[0])
    assert [method.name for method in file.service[0].method] == ["GetCandidates", "StreamCandidates"]
    assert fields(fields(internal, 7)[0], 1) == [grpc.StatusCode.NOT_FOUND.value[0]]


def test_the_documented_cpp_program_builds_against_the_installed_client(served, tmp_path):
    page = (ROOT / "docs/reference/api.md").read_text()
    for language, name in (("cmake", "CMakeLists.txt"), ("cpp", "feed.cc")):
        (tmp_path / name).write_text(re.search(f"```{language}\n(.*?)```", page, re.DOTALL)[1])
    build, prefix = GENPIN.parents[1], tmp_path / "prefix"
    cache = (build / "CMakeCache.txt").read_text()
    compilers = [
        f"-D{name}={path}" for name, path in re.findall(r"(CMAKE_(?:C|CXX)_COMPILER):\w+=(.*)", cache)
    ]
    configure = ["-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix};{sys.prefix}", *compilers]
    for step in (
        ["--install", build, "--component", "client", "--prefix", prefix],
        ["-S", tmp_path, "-B", tmp_path / "build", *configure],
        ["--build", tmp_path / "build"],
    ):
        subprocess.run(["cmake", *step], check=True)
    gateways = [node.grpc for node in served.nodes("gateway")]
    output = subprocess.check_output([tmp_path / "build/feed", *gateways], text=True)
    assert output == "200 items from generation 1\n"


def test_a_body_over_the_limit_gets_a_refusal(served):
    code, body = served.nodes("gateway")[0].fetch("/v1/candidates", b" " * (4 << 20) + b"{}")
    assert (code, json.loads(body)["code"]) == (400, grpc.StatusCode.INVALID_ARGUMENT.value[0])


def test_a_body_that_has_waited_too_long_is_refused_unparsed(served):
    gateway = served.nodes("gateway")[1]
    with closing(HTTPConnection(gateway.http, timeout=60)) as connection:

        def send():
            connection.request("POST", "/v1/candidates", b"not JSON", {"Content-Type": "application/json"})

        def outcome():
            response = connection.getresponse()
            return response.status, json.load(response)["code"]

        send()
        assert outcome() == (400, grpc.StatusCode.INVALID_ARGUMENT.value[0])
        served.pause(gateway)
        send()
        time.sleep(2)  # Longer than a request may live.
        served.resume(gateway)
        assert outcome() == (504, grpc.StatusCode.DEADLINE_EXCEEDED.value[0])
    served.wait_until_ready()


def test_a_paused_gateway_answers_nothing_on_a_stream_past_its_deadline(served):
    gateway, batches = served.nodes("gateway")[1], queue.SimpleQueue()
    with grpc.insecure_channel(gateway.grpc) as channel:
        replies = channel.stream_stream(
            "/genpin.v1.Candidates/StreamCandidates",
            pb.RequestBatch.SerializeToString,
            pb.ResponseBatch.FromString,
        )(iter(batches.get, None), timeout=60)
        codes = {}

        def send(tag):
            batches.put(pb.RequestBatch(requests=[pb.CandidatesRequest(tag=tag)]))

        def code_of(tag):
            while tag not in codes:
                reply = next(replies)
                codes.update(
                    {one.tag: 0 for one in reply.responses} | {one.tag: one.code for one in reply.refusals}
                )
            return next(code.name for code in grpc.StatusCode if code.value[0] == codes[tag])

        send(1)
        assert code_of(1) == "OK"
        served.pause(gateway)
        send(2)
        time.sleep(1.5)  # Longer than a request may live.
        send(3)
        time.sleep(0.1)
        served.resume(gateway)
        assert code_of(2) in ("UNAVAILABLE", "DEADLINE_EXCEEDED")
        assert code_of(3) == "UNAVAILABLE"  # Its client has the time to send it again.
        send(4)
        assert code_of(4) == "OK"
        batches.put(None)
    served.wait_until_ready()


def test_an_answer_tells_its_currency_only_if_asked(served):
    served.takedown("add", [424242])
    currency = served.query({"return_currency": True})[1]["currency"]
    assert currency["takedownVersion"] == "1" and 0 < currency["currentMs"] < 6600
    assert "currency" not in served.query({})[1]
