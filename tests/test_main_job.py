"""History in, candidates out, while generations roll."""

import hashlib
import json
import subprocess
import sys
import time

import pytest
from outcomes import assert_all_complete, window

from harness.checker import check_answers, checked_load
from harness.faults import flip_byte
from harness.program import ROOT

PLAIN_CLIENT = """
import json, sys, grpc
from google.protobuf.json_format import MessageToDict, ParseDict
import candidates_pb2 as messages, candidates_pb2_grpc as services

stub = services.CandidatesStub(grpc.insecure_channel(sys.argv[1], [("grpc.enable_http_proxy", 0)]))
requests = [ParseDict(request, messages.CandidatesRequest()) for request in json.load(sys.stdin)]
unary = [stub.GetCandidates(request, timeout=30) for request in requests]
batches = stub.StreamCandidates(iter([messages.RequestBatch(requests=requests)]), timeout=30)
streamed = sorted((answer for batch in batches for answer in batch.responses), key=lambda answer: answer.tag)
print(json.dumps([MessageToDict(answer) for answer in unary + streamed]))
"""


def output_of(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


@pytest.mark.parametrize("interface", [[], ["--unary"]], ids=["stream", "unary"])
def test_two_rollouts_and_a_rollback_fail_no_request(start_serving, exports, interface):
    cluster = start_serving("--gateways", 2)
    first = cluster.status()["serving"]
    with checked_load(cluster, exports[0], *interface) as load:
        second, third = cluster.publish(exports[1]), cluster.publish(exports[0])
        fourth = cluster.rollback(second)
    assert first < second < third < fourth
    assert_all_complete(load)
    assert set(load.events()["generation"].tolist()) == {first, second, third, fourth}
    status = cluster.status()
    assert (status["serving"], status["staged"], status["acknowledged"]) == (fourth, None, fourth)


def test_a_client_generated_from_the_proto_alone_and_curl_get_right_answers(serving, exports, tmp_path):
    requests = [
        request | {"tag": tag, "return_user_vector": True}
        for tag, request in enumerate(exports[0].first_requests(20))
    ]
    gateway = serving.nodes("gateway")[0]
    generate = [f"-I{ROOT}/proto/genpin/v1", "--python_out=.", "--grpc_python_out=.", "candidates.proto"]
    output_of(sys.executable, "-m", "grpc_tools.protoc", *generate, cwd=tmp_path)
    client = [sys.executable, "-c", PLAIN_CLIENT, gateway.grpc]
    responses = json.loads(output_of(*client, input=json.dumps(requests), cwd=tmp_path))
    curl = ["curl", "-sSf", "--noproxy", "*", f"http://{gateway.http}/v1/candidates", "-d"]
    responses += [json.loads(output_of(*curl, json.dumps(request))) for request in requests]
    check_answers(serving, zip(requests * 3, responses, strict=True)).require_pass()


def test_counts_and_deep_exclusions_keep_the_floor(serving, exports):
    pairs = []

    def ask(request):
        code, response = serving.query(request)
        assert code == 200, response
        pairs.append((request, response))
        return response.get("itemIds") or response["item_ids"]

    for history in exports[0].first_requests(10):
        history.pop("exclude_item_ids", None)
        best = ask(history)
        for count in (1, 10, 199):
            assert ask(history | {"count": count}) == best[:count]
        seen = []
        for count in (2000, 2000, 1000, 200):
            seen = seen + ask(history | {"count": count, "exclude_item_ids": seen})
    check_answers(serving, pairs).require_pass()


def test_a_stored_file_with_a_flipped_byte_is_never_served_and_status_names_it(serving, exports):
    old = serving.status()["serving"]
    stored = serving.directory / "store/default/files"
    digests = {
        hashlib.sha256(path.read_bytes()).hexdigest(): path
        for path in sorted(serving.index(exports[1]).rglob("*"))
        if path.is_file() and path.name.startswith("shard")
    }
    digest, source = next(iter(digests.items()))
    with checked_load(serving, exports[0]) as load:
        # Without a controller no node is told to fetch, so the damage comes before any reader.
        controllers = serving.nodes("controller")
        serving.pause(*controllers)
        rollout = serving.start_publish(exports[1])
        while not (stored / digest).exists():
            assert not rollout.done(), rollout.result().stderr
            time.sleep(0.005)
        flip_byte(stored / digest)
        serving.resume(*controllers)
        serving.wait_for_status("the damaged file's name", lambda status: source.name in json.dumps(status))
        damaged = window(5)
        assert source.name in serving.run("status").stdout
        assert serving.status()["serving"] == old
        flip_byte(stored / digest)
        assert rollout.generation() > old
    assert_all_complete(load)
    assert_all_complete(load, damaged, generation=old)
