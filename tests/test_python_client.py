"""The Python client's retries and deadline rule, against scripted gateways."""

import asyncio
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
import numpy as np
import pytest
from grpc import StatusCode

from genpin import AsyncClient, Client, Refused, Request, _exchange
from genpin.v1 import candidates_pb2 as pb
from harness.program import ROOT, wait_until


class ScriptedGateway:
    """Echoes each history as its candidates, unless `refuse(request)` gives a status code."""

    def __init__(self, refuse):
        self.refuse, self.seen, self.deadlines = refuse, [], []
        methods = {
            "GetCandidates": grpc.unary_unary_rpc_method_handler(
                self.unary, pb.CandidatesRequest.FromString, pb.CandidatesResponse.SerializeToString
            ),
            "StreamCandidates": grpc.stream_stream_rpc_method_handler(
                self.stream, pb.RequestBatch.FromString, pb.ResponseBatch.SerializeToString
            ),
        }
        handler = grpc.method_handlers_generic_handler("genpin.v1.Candidates", methods)
        self.server = grpc.server(ThreadPoolExecutor(4), [handler])
        self.address = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def answer(self, requests, context):
        self.deadlines.append(context.time_remaining())
        batch = pb.ResponseBatch()
        for request in reversed(requests):
            self.seen.append(request)
            if request.min_generation > 7:
                batch.refusals.add(tag=request.tag, code=14, reason="MIN_GENERATION")
            elif code := self.refuse(request):
                batch.refusals.add(tag=request.tag, code=code.value[0], message="scripted")
            else:
                batch.responses.add(tag=request.tag, generation=7, item_ids=request.item_ids)
        return batch

    def unary(self, request, context):
        batch = self.answer([request], context)
        if request.min_generation > 7:
            context.set_trailing_metadata([("genpin-reason", "MIN_GENERATION")])
            context.abort(StatusCode.UNAVAILABLE, "scripted")
        if batch.refusals:
            context.abort(self.refuse(request), "scripted")
        return batch.responses[0]

    def stream(self, batches, context):
        return (self.answer(batch.requests, context) for batch in batches)


@pytest.fixture
def gateway():
    started = []

    def start(refuse=lambda request: None):
        started.append(ScriptedGateway(refuse))
        return started[-1]

    yield start
    for each in started:
        each.server.stop(None)


@pytest.fixture(params=["sync", "async"])
def connect(request):
    """Gives either client, with blocking methods."""
    loop = asyncio.new_event_loop()
    clients = []

    class Blocking:
        def __init__(self, addresses):
            async def make():
                return AsyncClient(addresses)

            self.client = loop.run_until_complete(make())

        def __getattr__(self, name):
            return lambda *args: loop.run_until_complete(getattr(self.client, name)(*args))

    def make(*gateways):
        clients.append((Client if request.param == "sync" else Blocking)([g.address for g in gateways]))
        return clients[-1]

    yield make
    for client in clients:
        client.close()
    loop.close()


def test_numpy_values_and_large_ids_arrive_exactly(gateway, connect):
    server, ids = gateway(), np.array([-(2**63), 0, 2**53 + 1])
    now = 1.79e9 + 0.25  # no float32
    features = {"user": np.int64(2**60 + 1), "now": now, "tags": np.array([1, 2], np.int32)}
    answer = connect(server).get(Request(ids, np.ones(3, np.float32), features=features))
    assert answer.item_ids == ids.tolist()
    assert dict(server.seen[0].features) == {
        "user": pb.Feature(ints=[2**60 + 1]),
        "now": pb.Feature(floats=[now], doubles=[now]),
        "tags": pb.Feature(ints=[1, 2]),
    }


def test_many_come_back_in_order_with_refusals_in_place(gateway, connect):
    server = gateway(lambda request: request.item_ids[0] == 300 and StatusCode.INVALID_ARGUMENT)
    outcomes = connect(server).get_many(Request([n]) for n in range(600))
    assert outcomes.pop(300).code == StatusCode.INVALID_ARGUMENT
    assert [outcome.item_ids[0] for outcome in outcomes] == [n for n in range(600) if n != 300]
    assert len(server.seen) == 600


def test_calls_are_spread_over_gateways(gateway, connect):
    servers = [gateway(), gateway(), gateway()]
    client = connect(*servers)
    for _ in range(30):
        client.get(Request([1]))
    assert [len(server.seen) for server in servers] == [10, 10, 10]


def test_only_the_refused_part_of_a_batch_goes_to_the_next_gateway(gateway, connect):
    even, odd = (gateway(lambda r, n=n: r.item_ids[0] % 2 != n and StatusCode.UNAVAILABLE) for n in (0, 1))
    outcomes = connect(even, odd).get_many(Request([n]) for n in range(40))
    assert [outcome.item_ids[0] for outcome in outcomes] == list(range(40))
    assert sorted([len(even.seen), len(odd.seen)]) == [20, 40]


def test_dead_and_silent_gateways_cost_no_answer(gateway, connect):
    wake = threading.Event()
    dead, silent, sound = gateway(), gateway(lambda request: wake.wait() and None), gateway()
    dead.server.stop(None).wait()
    client = connect(dead, silent, sound)
    try:
        assert [client.get(Request([n])).item_ids for n in range(12)] == [[n] for n in range(12)]
    finally:
        wake.set()
    assert len(silent.seen) < 4


def test_a_silent_gateway_gets_no_caller_until_it_has_answered_a_probe(gateway, connect):
    wake = threading.Event()
    silent = gateway(lambda request: wake.wait() and None)
    client = connect(silent, gateway())

    def callers():
        client.get(Request([1]))
        return sum(len(request.item_ids) for request in silent.seen)

    try:
        wait_until(lambda: callers() and len(silent.seen) > 1, "a probe")
        assert callers() == 1
    finally:
        wake.set()
    wait_until(lambda: callers() > 1, "the gateway to be used again")


def test_a_requests_own_demand_is_retried_and_benches_no_gateway(gateway, connect):
    servers = [gateway() for _ in range(4)]
    client = connect(*servers)
    with pytest.raises(Refused) as refused:
        client.get(Request([1], min_generation=8))
    (streamed,) = client.get_many([Request([1], min_generation=8)])
    assert refused.value.reason == streamed.reason == "MIN_GENERATION"
    assert sum(len(server.seen) for server in servers) == 6
    for _ in range(8):
        client.get(Request([2]))
    assert [sum(request.item_ids == [2] for request in server.seen) for server in servers] == [2] * 4


def test_a_proxys_reset_is_retried_at_the_only_address(gateway, connect):
    server = gateway(lambda request: len(server.seen) == 1 and StatusCode.INTERNAL)
    assert connect(server).get(Request([1])).item_ids == [1]


@pytest.mark.parametrize("code", [StatusCode.RESOURCE_EXHAUSTED, StatusCode.INVALID_ARGUMENT])
def test_overload_and_bad_requests_are_not_retried(gateway, connect, code):
    servers = [gateway(lambda request: code), gateway(lambda request: code)]
    with pytest.raises(Refused, match=f"{code.name}: scripted"):
        connect(*servers).get(Request([1]))
    assert sum(len(server.seen) for server in servers) == 1


def test_an_answer_read_after_a_pause_is_dropped(gateway, connect, monkeypatch):
    server, clock = gateway(), _exchange.now
    monkeypatch.setattr(_exchange, "now", lambda: clock() + 5 * len(server.seen))
    client = connect(server)
    with pytest.raises(Refused, match="DEADLINE_EXCEEDED"):
        client.get(Request([1]))
    assert client.get_many([Request([1])])[0].code == StatusCode.DEADLINE_EXCEEDED
    assert len(server.deadlines) == 2
    assert max(server.deadlines) < 1.1  # gRPC rounds a timeout up on the wire


def test_a_timeout_that_would_void_the_cutover_promise_is_refused():
    with pytest.raises(ValueError, match="at most 1.0 seconds"):
        Client("127.0.0.1:1", timeout=1.5)


def test_a_request_does_not_print_its_history():
    assert "424242" not in repr(Request([424242], exclude_item_ids=[424242], features={"user": 424242}))


def test_generated_messages_match_the_proto(tmp_path):
    """After a change to it, run tools/generate_python.py."""
    subprocess.run([sys.executable, ROOT / "tools/generate_python.py", tmp_path], check=True)
    for name in ("genpin/v1/candidates_pb2.py", "genpin/v1/candidates_pb2.pyi"):
        assert (tmp_path / name).read_text() == (ROOT / "python/src" / name).read_text()
