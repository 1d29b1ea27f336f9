"""More load than a real cluster can take."""

import contextlib
import os
import random
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from outcomes import assert_all_complete

from genpin.v1 import candidates_pb2 as pb
from harness.checker import check_load
from harness.program import wait_until
from harness.record import complete

pytestmark = pytest.mark.quiet

DEADLINE_EXCEEDED, RESOURCE_EXHAUSTED = 4, 8
DATA, WINDOW_UPDATE = 0, 8


class Tap:
    """Carries one stream to a gateway, and counts its requests. A client sends none that has expired."""

    def __init__(self, gateway):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        host, port = gateway.split(":")
        self.gateway, self.far = (host, int(port)), socket.socket()
        self.threads = ThreadPoolExecutor(2)
        self.carried = self.threads.submit(self.carry_requests)

    def carry_requests(self):
        near, _ = self.listener.accept()
        self.far.connect(self.gateway)  # Not sooner, since a gateway closes a connection that stays silent.
        for end in near, self.far:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.threads.submit(self.carry_replies, near)
        self.far.sendall(near.recv(24, socket.MSG_WAITALL))
        payloads, rest = [], b""
        with contextlib.suppress(ConnectionError):
            while chunk := near.recv(1 << 20):
                frames, at = rest + chunk, 0
                while (end := at + 9 + int.from_bytes(frames[at : at + 3])) <= len(frames):
                    payloads += [frames[at + 9 : end]] if frames[at + 3] == DATA else []
                    at = end
                self.far.sendall(frames[:at])
                rest = frames[at:]
        # The client has gone, and the gateway still answers all that it sent.
        self.far.sendall(
            b"".join(struct.pack(">IBII", 4 << 8 | WINDOW_UPDATE, 0, n, 1 << 30) for n in (0, 1))
        )
        return b"".join(payloads)

    def carry_replies(self, near):
        with near:
            while chunk := self.far.recv(1 << 20):
                with contextlib.suppress(ConnectionError):
                    near.sendall(chunk)

    def requests(self):
        """Waits for the client to go."""
        stream, at, count = self.carried.result(120), 0, 0
        while (end := at + 5 + int.from_bytes(stream[at + 1 : at + 5])) <= len(stream):
            count += len(pb.RequestBatch.FromString(stream[at + 5 : end]).requests)
            at = end
        return count

    def close(self):
        for end in self.listener, self.far:
            with end, contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("timeout_ms", [1000, 200])
def test_overload_is_refused_never_partial_and_passes(start_cluster, exports, request, timeout_ms):
    cluster = start_cluster(4, 2, "--hosts", 2)
    cores = sorted(os.sched_getaffinity(0))
    cores = cores[:-1] or cores  # test_cutover.py fills the last one with busy loops.
    # Exact scans on one core each, so that any machine's generator can outrun them.
    for replica in cluster.nodes("replica"):
        cluster.relaunch(replica, {}, ["taskset", "-c", random.choice(cores)])
    cluster.publish(exports[0], "--exact")
    cluster.wait_until_ready()
    gateway = cluster.nodes("gateway")[0]

    def overloaded():
        return gateway.metrics()['genpin_overloaded{class="ordinary"}']

    def counted():
        metrics = gateway.metrics()
        return sum(metrics[f'genpin_requests_total{{outcome="{one}"}}'] for one in ("complete", "refused"))

    tap = Tap(gateway.grpc)
    request.addfinalizer(tap.close)
    # The sample is of requests, of which under one in 200 may be answered.
    flood = cluster.start_load(
        exports[0], 60_000, 4, "--timeout-ms", timeout_ms, "--sample", 5000, gateway=tap.address
    )
    wait_until(overloaded, "the gateway to shed", timeout=20)
    events = flood.events()
    wait_until(lambda: not overloaded(), "the gateway to stop shedding")
    sent = tap.requests()
    wait_until(lambda: counted() >= sent, "an outcome for every request", timeout=20)
    after = cluster.start_load(exports[0], 100, 1)

    assert_all_complete(after)
    check_load(cluster, flood).require_pass()
    assert counted() == sent + len(after.events())
    assert 0 <= len(events) - sent <= np.sum(events["code"] == DEADLINE_EXCEEDED)
    assert not events["partial"].any()
    assert set(events["code"].tolist()) <= {0, DEADLINE_EXCEEDED, RESOURCE_EXHAUSTED}
    # Once it has settled, a request is answered or refused for load, and does not run out of time.
    settled = events[events["sent_ns"] > events["sent_ns"].min() + 2 * 10**9]
    assert complete(settled).any()
    assert np.mean(settled["code"] == RESOURCE_EXHAUSTED) > np.mean(settled["code"] == DEADLINE_EXCEEDED)
