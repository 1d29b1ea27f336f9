"""The Python client's retries and deadline rule, against scripted gateways."""

import asyncio
import itertools
import math
import random
import subprocess
import sys
import threading
from array import array
from types import SimpleNamespace

import grpc
import numpy as np
import pyarrow as pa
import pytest
from grpc import StatusCode
from scripted_gateway import ScriptedGateway

from genpin import AsyncClient, Client, Refused, Request, _client, _exchange, _gateways
from genpin.v1 import candidates_pb2 as pb
from harness.program import ROOT, wait_until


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
        return sum(request.tag != _gateways.PROBE_TAG for request in silent.seen)

    try:
        wait_until(lambda: callers() and len(silent.seen) > 1, "a probe")
        assert callers() == 1
        assert all(request.item_ids == [1] for request in silent.seen)  # A trial takes a probe for traffic.
    finally:
        wake.set()
    wait_until(lambda: callers() > 1, "the gateway to be used again")


def test_a_gateway_that_stays_far_slower_than_the_others_is_passed_over():
    gateways = _gateways.Gateways(grpc, [f"127.0.0.1:{port}" for port in (1, 2, 3)], None)  # never called
    slow = []

    def calls_to_the_slow_one():
        count = 0
        for _ in range(6):
            with gateways.borrow([]) as chosen:
                slow[:] = slow or [chosen]
                count += chosen in slow
                gateways.took(chosen, 0.09 if chosen in slow else 0.01)
        return count

    assert calls_to_the_slow_one() == 2
    wait_until(lambda: calls_to_the_slow_one() == 0, "it to be passed over", 10)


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


def test_a_lost_gateway_hides_no_reason(gateway, connect):
    dead = gateway()
    dead.server.stop(None).wait()
    client, request = connect(gateway(), gateway(), dead), Request([1], min_generation=8)
    for _ in range(4):
        with pytest.raises(Refused) as refused:
            client.get(request)
        assert refused.value.reason == client.get_many([request])[0].reason == "MIN_GENERATION"


def test_a_retry_avoids_gateways_that_have_given_its_reason():
    gateways = _gateways.Gateways(grpc, [f"127.0.0.1:{port}" for port in range(1, 7)], None)  # never called

    def choose(reason):
        with gateways.borrow([], reason) as chosen:
            return chosen

    for lacking in (unable := {choose("") for _ in range(3)}):
        lacking.could_not_meet("MODEL")
    assert unable.isdisjoint(choose("MODEL") for _ in range(12))


def test_the_first_gateway_may_still_answer_once_a_second_is_asked(gateway, connect, monkeypatch):
    monkeypatch.setattr(_exchange, "PATIENCE", 0.05)
    monkeypatch.setattr(_exchange, "MAX_ATTEMPTS", 2)
    arrivals, joined, done = itertools.count(), threading.Event(), threading.Event()

    def answer_only_the_first(_):
        if next(arrivals) > 0:
            joined.set()
            done.wait()
        joined.wait()

    client = connect(gateway(answer_only_the_first), gateway(answer_only_the_first))
    try:
        assert client.get(Request([1])).item_ids == [1]
    finally:
        joined.set()
        done.set()


def test_no_attempt_begins_once_every_request_is_answered(gateway, monkeypatch):
    with Client([gateway().address, gateway().address]) as client:
        exchange = _exchange.Exchange(client._gateways, [_exchange.prepare(Request([1]))], 600)
        with exchange:
            exchange.hear((exchange.due_attempt(), pb.CandidatesResponse()))
            monkeypatch.setattr(_exchange, "PATIENCE", 0)
            assert exchange.due_attempt() is None


@pytest.mark.parametrize("order", [1, -1])
def test_one_gateways_overload_does_not_end_anothers_attempt(gateway, monkeypatch, order):
    monkeypatch.setattr(_exchange, "PATIENCE", 0)
    with Client([gateway().address, gateway().address]) as client:
        exchange = _exchange.Exchange(client._gateways, [_exchange.prepare(Request([1]))], 600)
        with exchange:
            first, second = [exchange.due_attempt(), exchange.due_attempt()][::order]
            exchange.hear((second, pb.ResponseBatch(refusals=[{"code": 8}])))
            assert exchange.due_attempt() is None
            exchange.hear((first, pb.CandidatesResponse(item_ids=[1])))
    assert exchange.only_answer().item_ids == [1]


def test_a_list_that_runs_out_of_time_keeps_its_timely_answers(gateway, monkeypatch):
    def answer_one_in_time(_):
        yield pb.CandidatesResponse(tag=0)
        monkeypatch.setattr(_exchange, "now", lambda: math.inf)
        yield pb.CandidatesResponse(tag=1)

    with Client(gateway().address) as client:
        exchange = _exchange.Exchange(
            client._gateways, [_exchange.prepare(Request([n])) for n in range(2)], 600
        )
        _client._carry_out(exchange, answer_one_in_time)
    assert [isinstance(each, Refused) for each in exchange.outcomes] == [False, True]


def test_a_list_tells_how_fast_its_gateway_is(gateway, connect, monkeypatch):
    times = []
    monkeypatch.setattr(_gateways.Gateways, "took", lambda *told: times.append(told))
    connect(gateway()).get_many([Request([1])] * 40)
    assert len(times) == 1


def test_a_connection_that_serves_nothing_is_replaced(gateway, connect):
    server = gateway(lambda _: len(server.peers) == 1 and StatusCode.UNAVAILABLE)
    client = connect(server)
    wait_until(lambda: not isinstance(client.get_many([Request([1])])[0], Refused), "a new connection")


def test_a_request_that_is_lost_while_dialling_costs_no_connection(gateway, connect, monkeypatch):
    for name, seconds in {"LONGEST_IN_VAIN": 0, "REFRESH_SECONDS": 0, "LONGEST_HANDSHAKE": 600}.items():
        monkeypatch.setattr(_gateways, name, seconds)
    server = gateway(lambda _: StatusCode.UNAVAILABLE)
    client = connect(server)
    wait_until(lambda: client.get_many([Request([1])]) and len(server.seen) > 3, "several tries")
    assert len(server.peers) == 1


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


@pytest.fixture
def pause(monkeypatch):
    """Each call moves the client's clock on."""
    pauses, clock = [], _exchange.now
    monkeypatch.setattr(_exchange, "now", lambda: clock() + sum(pauses))
    return lambda seconds=60: pauses.append(seconds)


def long_list(midway):
    buffer = np.zeros(1, np.int64)
    for n in range(600):
        if n == 300:
            midway()
        buffer[0] = n
        yield Request(buffer)


@pytest.mark.parametrize("change", [None, "generation", "takedown_version"])
def test_a_long_list_is_current_when_it_is_handed_over(gateway, connect, pause, change):
    server = gateway()

    def midway():
        pause()
        if change:
            setattr(server, change, 8)

    outcomes = connect(server).get_many(long_list(midway))
    assert [each.item_ids for each in outcomes] == [[n] for n in range(600)]
    assert {each.generation for each in outcomes} == {server.generation}
    assert len(server.seen) == 600 + (256 if change else 0)


def test_a_takedown_outdates_no_answer_whose_permit_lasts(gateway, connect, pause):
    server = gateway()
    server.current_ms = 100_000

    def midway():
        pause(30)
        server.takedown_version += 1

    assert [each.item_ids for each in connect(server).get_many(long_list(midway))] == [
        [n] for n in range(600)
    ]
    assert len(server.seen) == 600


def test_a_gateway_that_tells_no_currency_is_judged_by_its_generation(gateway, connect, pause):
    old, new = gateway(), gateway()
    old.current_ms, new.takedown_version = None, 5
    for _ in range(2):  # They take turns.
        outcomes = connect(old, new).get_many(long_list(pause))
        assert [each.item_ids for each in outcomes] == [[n] for n in range(600)]
    assert len(old.seen) + len(new.seen) <= 2 * 601


@pytest.mark.parametrize("seed", range(12))
def test_no_answer_of_a_list_has_a_retired_basis(gateway, connect, pause, seed):
    """Even and odd requests go to two models or clusters. Midway, something of one of them changes."""
    server, rng = gateway(), random.Random(seed)
    split, changed = ["model", "cluster_id"][seed % 2], rng.randrange(2)
    change = ["generation", "takedown_version", "routes_version", "canary"][seed // 3]
    sides = [pb.CandidatesResponse(generation=rng.randint(1, 3), **{split: name}) for name in "ab"]
    server.amend = lambda request, response: response.MergeFrom(sides[request.item_ids[0] % 2])

    def midway():
        pause()
        setattr(sides[changed] if change == "generation" else sides[changed].currency, change, 9)
        sides[changed].training_run = "after"

    outcomes = connect(server).get_many(long_list(midway))
    assert [each.item_ids for each in outcomes] == [[n] for n in range(600)]
    assert {each.training_run for each in outcomes[changed::2]} == {"after"}
    assert len(server.seen) <= 600 + 128 + 6  # The other side needs no more than witnesses.


def test_an_answer_is_kept_no_longer_than_its_gateway_allows(gateway, connect):
    server = gateway()
    server.current_ms = 0  # as at the end of a lease
    assert connect(server).get_many([Request([1])])[0].code == StatusCode.DEADLINE_EXCEEDED


def test_a_request_of_iterators_is_the_same_each_time(gateway, connect):
    server, history = gateway(), map(int, "12")
    request = Request(history, iter([1, 2]), exclude_item_ids=history, features={"tags": iter([3])})
    client = connect(server)
    for _ in range(2):
        client.get(request)
        sent = server.seen[-1]
        assert (sent.item_ids, sent.weights, sent.exclude_item_ids) == ([1, 2],) * 3
        assert sent.features["tags"].ints == [3]


def test_absent_lists_may_be_none(gateway, connect):
    assert connect(gateway()).get(Request([1], weights=None, exclude_item_ids=None)).item_ids == [1]


def test_features_that_are_null_cost_at_most_their_request(gateway, connect):
    absent, unfit = connect(gateway()).get_many(Request([1], features=each) for each in (None, float("nan")))
    assert absent.item_ids == [1] and unfit.code == StatusCode.INVALID_ARGUMENT


def test_old_answers_for_which_no_gateway_vouches_are_not_handed_over(gateway, connect, pause):
    server = gateway()

    def midway():
        pause()
        server.refuse = lambda request: StatusCode.UNAVAILABLE

    assert all(isinstance(each, Refused) for each in connect(server).get_many(long_list(midway)))


def test_a_request_that_is_refused_on_renewal_costs_no_other(gateway, connect, pause):
    server = gateway()

    def midway():
        pause()
        server.takedown_version += 1
        server.refuse = lambda request: StatusCode.INVALID_ARGUMENT if request.item_ids == [0] else None

    first, *others = connect(server).get_many(long_list(midway))
    assert isinstance(first, Refused)
    assert [getattr(each, "item_ids", each) for each in others] == [[n] for n in range(1, 600)]


def test_answers_that_were_read_before_a_pause_are_asked_for_again(gateway, connect, pause, monkeypatch):
    server, receive = gateway(), _exchange.Exchange.hear

    def receive_and_sleep_through_a_cutover(exchange, batch):
        receive(exchange, batch)
        if server.generation == 7:
            server.generation = 8
            pause()

    monkeypatch.setattr(_exchange.Exchange, "hear", receive_and_sleep_through_a_cutover)
    assert [each.generation for each in connect(server).get_many([Request([1])] * 10)] == [8] * 10


def test_unsigned_ids_arrive_as_the_index_has_them(gateway, connect):
    server, ids = gateway(), np.array([1, 2**63, 2**64 - 1, 2], np.uint64)
    connect(server).get(Request(ids, exclude_item_ids=ids))
    (seen,) = server.seen
    assert seen.item_ids == seen.exclude_item_ids == [1, -(2**63), -1, 2]


def test_arrays_that_state_their_type_are_not_raw_bytes(gateway, connect):
    client = connect(gateway())
    for ids in (np.array([4, 2], np.uint8), array("B", [4, 2]), memoryview(array("q", [4, 2]))):
        assert client.get(Request(ids)).item_ids == [4, 2]


RAW_BYTES = [
    form(b"42") for form in (bytes, bytearray, memoryview, np.bytes_, np.array, np.void, pa.py_buffer)
]


def test_numpy_booleans_are_integers(gateway, connect):
    server, flags = gateway(), np.array([True, False])
    features = {"array": flags, "list": list(flags), "one": flags[0]}
    connect(server).get(Request([1], features=features, require_complete=flags[0]))
    sent = {name: list(feature.ints) for name, feature in server.seen[0].features.items()}
    assert sent == {"array": [1, 0], "list": [1, 0], "one": [1]}


@pytest.mark.parametrize(
    "fields",
    [
        {"item_ids": np.array([424242.0])},
        {"item_ids": np.array([[424242]])},
        {"exclude_item_ids": np.array([424242, None])},
        {"exclude_item_ids": [424242 * 10**20]},
        {"weights": np.array([1, "424242"], object)},
        {"features": {"user": np.array([0.5, "424242"], object)}},
        {"features": {"user": b"424242"}},
        {"features": {"user": 2**63}},
        *({name: raw} for name in ("item_ids", "weights", "exclude_item_ids") for raw in RAW_BYTES),
        *({"features": {"user": value}} for raw in RAW_BYTES for value in (raw, [raw])),
        {"weights": {1: 0.5, 2: 0.25}},
        {"weights": {0.5, 0.25}},
        {"weights": np.array([1, 2], "m8[ns]")},
        {"weights": list(np.array([1, 2], "m8[ns]"))},
        {"features": {"now": np.datetime64(1, "ns")}},
        {"features": {"user": {1: 0.5}}},
    ],
)
def test_a_value_that_cannot_be_sent_as_it_is_refuses_its_request_alone(gateway, connect, fields):
    client, bad = connect(gateway()), Request(**{"item_ids": [1, 2]} | fields)
    with pytest.raises(Refused, match=f"INVALID_ARGUMENT: {next(iter(fields))} must be") as refused:
        client.get(bad)
    assert "424242" not in str(refused.value)
    first, second = client.get_many([bad, Request([3])])
    assert (first.code, second.item_ids) == (StatusCode.INVALID_ARGUMENT, [3])


def test_large_requests_are_spread_over_messages_and_an_oversized_one_is_refused_alone(gateway, connect):
    large, oversized = (Request([1], features={"words": ["x" * 1000] * count}) for count in (1500, 4500))
    outcomes = connect(gateway()).get_many([*[large] * 3, oversized, Request([1])])
    assert outcomes.pop(3).code == StatusCode.INVALID_ARGUMENT
    assert [each.item_ids for each in outcomes] == [[1]] * 4


def test_a_stream_stays_within_what_proxies_take(gateway, connect, monkeypatch):
    sizes, stream = [], _exchange.Attempt.stream
    monkeypatch.setattr(_exchange.Attempt, "stream", lambda it: sizes.append(len(it.requests)) or stream(it))
    outcomes = connect(gateway()).get_many([Request([1], exclude_item_ids=np.arange(10_000))] * 30)
    assert [each.item_ids for each in outcomes] == [[1]] * 30 and max(sizes) * 80_000 < 2**20


def test_closing_an_asyncio_client_cancels_no_task(gateway):
    async def main():
        closing = threading.Event()
        server = gateway(lambda request: closing.wait() and None)
        client = AsyncClient(server.address)
        call = asyncio.create_task(client.get(Request([1])))
        while not server.seen:
            await asyncio.sleep(0.001)
        asyncio.get_running_loop().call_soon(closing.set)
        await client.close()
        await asyncio.wait([call])
        return call.cancelled()

    assert not asyncio.run(main())


def test_a_timeout_that_would_void_the_cutover_promise_is_refused():
    with pytest.raises(ValueError, match="at most 1.0 seconds"):
        Client("127.0.0.1:1", timeout=1.5)


def test_the_client_needs_no_clock_that_windows_lacks(gateway):
    program = f"""import grpc, sys, time
sys.path[:0] = {sys.path}
[delattr(time, name) for name in dir(time) if name.lower().startswith("clock_")]
from genpin import Client, Request
assert Client("{gateway().address}").get(Request([1])).item_ids == [1]"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=120)


def test_grpc_is_adapted_once_if_gevent_has_replaced_the_threads(gateway, monkeypatch):
    calls = []
    monkeypatch.setitem(sys.modules, "gevent.monkey", SimpleNamespace(is_module_patched="threading".__eq__))
    monkeypatch.setattr("grpc.experimental.gevent.init_gevent", lambda: calls.append(1))
    _gateways._adapt_to_gevent.cache_clear()
    with Client([gateway().address, gateway().address]) as client:
        client.get(Request([1]))
    assert calls == [1]


def test_a_request_does_not_print_its_history():
    assert "424242" not in repr(Request([424242], exclude_item_ids=[424242], features={"user": 424242}))


def test_generated_messages_match_the_proto(tmp_path):
    """After a change to it, run tools/generate_python.py."""
    subprocess.run([sys.executable, ROOT / "tools/generate_python.py", tmp_path], check=True)
    for name in ("genpin/v1/candidates_pb2.py", "genpin/v1/candidates_pb2.pyi"):
        assert (tmp_path / name).read_text() == (ROOT / "python/src" / name).read_text()
