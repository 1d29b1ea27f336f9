"""A client that misbehaves costs a gateway bounded memory, and costs its other clients nothing."""

import contextlib
import gzip
import resource
import select
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from genpin.v1 import candidates_pb2 as pb
from harness.cluster import local_cluster
from harness.program import wait_until

pytestmark = pytest.mark.quiet

DATA, HEADERS, RESET, SETTINGS = 0, 1, 3, 4
END_STREAM, END_HEADERS = 1, 4
UNARY, STREAM = "/genpin.v1.Candidates/GetCandidates", "/genpin.v1.Candidates/StreamCandidates"
WATCH, REFLECT = "/grpc.health.v1.Health/Watch", "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"
POST = b"POST /v1/candidates HTTP/1.1\r\nHost: x\r\n"
LARGEST = 4_000_000
LONGEST_WAIT_FOR_A_TURN = 3
DESCRIPTORS = 1024
# The budget for clients, since all that the gateway needs besides is a small part of that.
MEMORY_CAP_MB = 512


@pytest.fixture(scope="module")
def served(tmp_path_factory, indexes, exports):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with local_cluster(tmp_path_factory.mktemp("cluster"), 1, 1, "--gateways", 1, indexes=indexes) as cluster:
        cluster.publish(exports[0])
        yield cluster


@pytest.fixture
def gateway(served):
    """A fresh process, whose peak memory is the test's own."""
    node = served.relaunch(
        served.nodes("gateway")[0], {"--memory-limit": "8GB"}, ["prlimit", f"--nofile={DESCRIPTORS}"]
    )
    wait_until(lambda: node.ready() and node.query({})[0] == 200, "the gateway to serve")
    return node


@pytest.fixture
def connect():
    """connect(address, *pieces) sends as much as the gateway takes, and leaves the connection open."""
    with contextlib.ExitStack() as stack:

        def send(address, *pieces):
            host, port = address.split(":")
            connection = stack.enter_context(socket.create_connection((host, int(port)), timeout=10))
            with contextlib.suppress(ConnectionError):
                for piece in pieces:
                    connection.sendall(piece)
            return connection

        yield send


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3) + struct.pack(">BBI", kind, flags, stream) + payload


def preface(window=65_535):
    return b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0, struct.pack(">HI", 4, window))


def headers(stream, path, more=b""):
    fields = {":path": path, ":authority": "x", "content-type": "application/grpc", "grpc-encoding": "gzip"}
    block = b"".join(b"\0%c%s%c%s" % (len(k), k.encode(), len(v), v.encode()) for k, v in fields.items())
    return frame(HEADERS, END_HEADERS, stream, b"\x83\x86" + block + more)


def message(body, compress=False):
    body = gzip.compress(body) if compress else body
    return struct.pack(">BI", compress, len(body)) + body


def calls(count, path, body=b"", end=False, window=65_535):
    """The bytes of a connection with `count` calls that each send `body`."""
    pieces = [preface(window), frame(SETTINGS, 1, 0)]
    for stream in range(1, 2 * count, 2):
        pieces.append(headers(stream, path))
        pieces += [frame(DATA, 0, stream, body[at : at + 16_384]) for at in range(0, len(body), 16_384)]
        pieces += [frame(DATA, END_STREAM, stream)] if end else []
    return b"".join(pieces)


HUGE = pb.CandidatesRequest(item_ids=[0] * (LARGEST // 8)).SerializeToString()
LONG_ANSWER = pb.CandidatesRequest(count=2000)
LONG_NAME = pb.CandidatesRequest(model="x" * LARGEST).SerializeToString()

# For each: the port, the number of connections, and what is sent on each.
MISBEHAVIOURS = {
    "calls never half-closed": lambda: ("grpc", 1, calls(200, UNARY, message(HUGE, True))),
    "the same on many connections": lambda: ("grpc", 200, calls(1, UNARY, message(HUGE, True))),
    "long strings": lambda: ("grpc", 20, calls(10, UNARY, message(LONG_NAME, True))),
    "unfinished messages": lambda: ("grpc", 200, calls(1, UNARY, message(HUGE)[:-1])),
    "batches of empty requests": lambda: (
        "grpc",
        8,
        calls(4, STREAM, message(b"\n\0" * (LARGEST // 2), True)),
    ),
    "unknown fields": lambda: ("grpc", 8, calls(4, UNARY, message(b"\xf8\x07\0" * (LARGEST // 3), True))),
    "health checks of a long name": lambda: (
        "grpc",
        1,
        calls(200, WATCH, message(b"\n" + LONG_NAME[1:], True)),
    ),
    "reflection, never read": lambda: (
        "grpc",
        200,
        calls(1, REFLECT, message(b"\x3a\0") * 500_000, window=0),
    ),
    "idle streams": lambda: ("grpc", 40, calls(16_000, STREAM)),
    "idle gRPC connections": lambda: ("grpc", 3 * DESCRIPTORS, preface()),
    "idle HTTP connections": lambda: ("http", 3 * DESCRIPTORS, b""),
    "stalled uploads": lambda: (
        "http",
        200,
        POST + b"Content-Length: %d\r\n\r\n" % (LARGEST + 1) + b" " * LARGEST,
    ),
    "JSON of many values": lambda: (
        "http",
        40,
        POST
        + b"Content-Length: %d\r\n\r\n" % (LARGEST + 16)
        + b'{"item_ids":['
        + b"0," * (LARGEST // 2)
        + b"0]}",
    ),
}


def peak_mb(node):
    return int(Path(f"/proc/{node.pid}/status").read_text().partition("VmHWM:")[2].split()[0]) // 1024


def refusals(node):
    return node.total("genpin_refusals_total") + node.total("genpin_evicted_connections_total")


def wait_until_idle(node):
    """The gateway may still be working through what was sent."""
    used = -1.0
    while (now := node.cpu_seconds()) - used > 0.25:
        used = now
        time.sleep(0.5)


@pytest.mark.parametrize("name", MISBEHAVIOURS)
def test_a_misbehaving_client_costs_the_others_nothing(served, gateway, connect, exports, name):
    port, connections, sent = MISBEHAVIOURS[name]()
    loads = [served.start_load(exports[0], 100, 600, *flags) for flags in ([], ["--unary"], ["--http"])]
    for load in loads:
        wait_until(
            lambda load=load: (
                Path(f"{load.record}.events").exists() and Path(f"{load.record}.events").stat().st_size
            ),
            "the load to begin",
        )
    with ThreadPoolExecutor(4) as senders:
        list(senders.map(lambda _: connect(getattr(gateway, port), sent), range(connections)))
    if len(sent) > LARGEST:
        wait_until_idle(gateway)
        served.run("query")
        time.sleep(LONGEST_WAIT_FOR_A_TURN)  # in which the gateway looks idle
    wait_until_idle(gateway)
    newcomer = served.run("query", check=False)
    for load in loads:
        load.stop()
    assert peak_mb(gateway) < MEMORY_CAP_MB
    assert newcomer.returncode == 0, newcomer.stderr
    assert [load.summary().get("first_refusal") for load in loads] == ["", "", ""]
    assert refusals(gateway) > 0


def test_answers_that_are_never_read_take_a_connections_share_at_most(gateway, connect):
    batch = message(pb.RequestBatch(requests=[LONG_ANSWER] * 200).SerializeToString())
    connection = connect(gateway.grpc, preface(window=0))
    for stream in range(1, 2 * 120, 2):  # 580 MB of answers
        before = gateway.total("genpin_requests_total")
        connection.sendall(headers(stream, STREAM) + frame(DATA, 0, stream, batch))
        wait_until(lambda before=before: gateway.total("genpin_requests_total") > before, "an outcome")
    wait_until_idle(gateway)
    assert peak_mb(gateway) < MEMORY_CAP_MB / 2
    assert gateway.metrics()['genpin_refusals_total{code="RESOURCE_EXHAUSTED"}'] > 0
    assert gateway.query({})[0] == 200
    connection.close()
    wait_until(lambda: gateway.total("genpin_client_memory_bytes") == 0, "the memory to come back")


def test_the_budget_shrinks_with_the_memory_limit(served, connect):
    gateway = served.relaunch(served.nodes("gateway")[0], {"--memory-limit": "400MB"})
    wait_until(gateway.ready, "the gateway to serve")
    for _ in range(100):
        connect(gateway.http, POST + b"Content-Length: 4000001\r\n\r\n", b" " * LARGEST)
    assert peak_mb(gateway) < 250
    assert gateway.query({})[0] == 200


def test_large_grpc_messages_that_arrive_together_keep_their_connections(served, connect):
    gateway = served.relaunch(served.nodes("gateway")[0], {"--memory-limit": "256MiB"})
    wait_until(gateway.ready, "the gateway to serve")
    call = memoryview(calls(1, UNARY, message(LONG_NAME), end=True))
    unsent = {connect(gateway.grpc): call for _ in range(16)}
    while unsent:
        for connection in select.select([], unsent, [])[1]:
            unsent[connection] = unsent[connection][connection.send(unsent[connection][:65_536]) :]
        unsent = {connection: rest for connection, rest in unsent.items() if rest}
    wait_until(lambda: refusals(gateway) >= 16, "an outcome of each call")
    assert gateway.total("genpin_evicted_connections_total") == 0


def test_large_grpc_messages_that_take_seconds_to_arrive_keep_their_connections(served, connect):
    gateway = served.relaunch(served.nodes("gateway")[0], {"--memory-limit": "256MiB"})
    wait_until(gateway.ready, "the gateway to serve")
    call = calls(1, UNARY, message(LONG_NAME), end=True)
    connections = [connect(gateway.grpc) for _ in range(64)]
    for at in range(0, len(call), 65_536):
        for connection in connections:
            connection.sendall(call[at : at + 65_536])
        if at == 0:
            wait_until_idle(gateway)
            time.sleep(LONGEST_WAIT_FOR_A_TURN)
    wait_until_idle(gateway)
    if gateway.total("genpin_evicted_connections_total") > 0:
        raise ConnectionError("the gateway closed connections")


def test_resets_do_not_queue_without_limit(gateway, connect):
    connection = connect(gateway.grpc, preface())
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    with pytest.raises(ConnectionError):
        for first in range(1, 2_000_000, 2000):
            connection.sendall(b"".join(headers(stream, UNARY) for stream in range(first, first + 2000, 2)))
            time.sleep(0.02)  # within the limit on the rate of errors
    assert gateway.metrics()['genpin_evicted_connections_total{reason="unread_frames"}'] == 1


def test_a_long_header_list_is_refused_alone(gateway, connect):
    remembered, again = b"\x40\x01x\x7f\x81\x0f" + b"v" * 2048, b"\xbe"
    request = frame(DATA, END_STREAM, 3, message(b""))
    connection = connect(
        gateway.grpc,
        preface(),
        headers(1, UNARY, remembered + again * 100),
        headers(3, UNARY, again),
        request,
    )
    replies = {}
    with connection.makefile("rb") as incoming:
        while (DATA, 3) not in replies:
            size, kind, _, stream = struct.unpack(">IBBI", b"\0" + incoming.read(9))
            replies[kind, stream] = incoming.read(size)
    assert replies[RESET, 1] == struct.pack(">I", 11)  # ENHANCE_YOUR_CALM
    assert len(pb.CandidatesResponse.FromString(replies[DATA, 3][5:]).item_ids) == 200
    assert refusals(gateway) == 1


def test_hundreds_of_chunked_requests_at_once(gateway, connect):
    connections = [
        connect(gateway.http, POST + b"Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n") for _ in range(400)
    ]
    for connection in connections:
        connection.sendall(b"1\r\n}\r\n0\r\n\r\n")
        assert connection.recv(12) == b"HTTP/1.1 200"


@pytest.mark.parametrize("port", ["grpc", "http"])
def test_a_deadline_counts_the_wait_in_the_socket(served, gateway, connect, port):
    request = pb.CandidatesRequest(timeout_ms=300).SerializeToString()
    sent = {
        "grpc": calls(1, UNARY, message(request), end=True),
        "http": POST + b'Content-Length: 18\r\n\r\n{"timeout_ms":300}',
    }
    before = gateway.total("genpin_requests_total")
    served.pause(gateway)
    connect(getattr(gateway, port), sent[port])
    time.sleep(0.4)
    served.resume(gateway)
    wait_until(lambda: gateway.total("genpin_requests_total") > before, "an outcome")
    assert gateway.metrics().get('genpin_refusals_total{code="DEADLINE_EXCEEDED"}') == 1
