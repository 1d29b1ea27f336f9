"""The way from gateway to replicas and back, on a real cluster."""

import os
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

from harness import faults
from harness.checker import check_answers, check_load
from harness.cluster import local_cluster
from harness.program import wait_until


@pytest.fixture(scope="module")
def serving(tmp_path_factory, exports, indexes):
    """4 shards of 3 replicas. Each test leaves it as it found it."""
    with local_cluster(tmp_path_factory.mktemp("path"), 4, 3, indexes=indexes) as cluster:
        cluster.publish(exports[0])
        yield cluster


@pytest.fixture(scope="module")
def history(exports):
    return {"item_ids": exports[0].first_requests(1)[0]["item_ids"], "return_user_vector": True}


def answer(cluster, request):
    status, response = cluster.query(request)
    assert status == 200, response
    return request, response


def gateway_metric(cluster, name):
    return cluster.nodes("gateway")[0].metrics().get(name)


def test_unlike_requests_at_once_each_get_their_own_outcome(serving, history):
    best = answer(serving, history | {"count": 2000})[1]["itemIds"]
    good = [
        history,
        history | {"count": 2000},
        history | {"exclude_item_ids": best},
        history | {"item_ids": []},
        history | {"item_ids": (history["item_ids"] * 10_000)[:10_000]},
        history | {"model": "default", "min_generation": 1, "require_complete": True},
    ] * 10
    bad = [
        (history | {"count": 2001}, 400),
        (history | {"model": "another"}, 404),
        (history | {"min_generation": 2}, 503),
    ] * 10
    with ThreadPoolExecutor(16) as pool:
        mixed = [
            (pool.submit(answer, serving, one), pool.submit(serving.query, other))
            for one, (other, _) in zip(good, bad * 2, strict=True)
        ]
    check_answers(serving, [answered.result() for answered, _ in mixed]).require_pass()
    assert [refused.result()[0] for _, refused in mixed] == [status for _, status in bad * 2]


def test_a_silent_shard_gives_a_partial_answer_in_time_and_then_returns(serving, history):
    silent = serving.nodes("replica", shard=2)
    serving.pause(*silent)
    try:
        partial = answer(serving, history | {"count": 2000})
        assert partial[1]["missingShards"] == [2]
        status, refusal = serving.query(history | {"count": 2000, "require_complete": True})
        assert status == 503
        assert refusal["message"].endswith("missing: 2")
    finally:
        serving.resume(*silent)
    check_answers(serving, [partial]).require_pass()
    wait_until(lambda: serving.query(history | {"require_complete": True})[0] == 200, "the shard to return")


def test_other_copies_answer_for_replies_that_are_late(start_serving, exports):
    cluster = start_serving()
    # Two of each shard's three, so that some frames need both of the others.
    slow = [node for shard in range(4) for node in cluster.nodes("replica", shard)[:2]]
    with faults.stragglers(cluster, slow):
        faults.delay_replies(slow, 0.2, 1100)  # later than any request waits
        load = cluster.start_load(exports[0], 200, 5)
        summary = load.summary()
    assert summary["complete"] == summary["sent"]
    assert gateway_metric(cluster, 'genpin_frames_total{reason="hedge"}') > 0
    check_load(cluster, load).require_pass()


def test_the_audit_measures_live_recall(serving, history):
    answer(serving, history)
    wait_until(lambda: gateway_metric(serving, "genpin_live_recall") is not None, "an audit")
    assert gateway_metric(serving, "genpin_live_recall_worst") >= 0.95


def test_replicas_turn_garbage_and_idle_strangers_away(serving, history):
    def header(version, body_bytes):
        return struct.pack("<4sIBBBBI", b"GPIN", version, 1, 0, 0, 0, body_bytes).ljust(160, b"\0")

    garbage = [b"", b"GP", os.urandom(4096), b"GET / HTTP/1.1\r\n" * 20, header(1, 0), header(2, 2**32 - 1)]
    replicas = serving.nodes("replica", shard=0)
    with ExitStack() as stack:
        strangers = []
        for replica in replicas:
            host, port = replica.grpc.rsplit(":", 1)
            for text in garbage:
                strangers.append(stack.enter_context(socket.create_connection((host, int(port)), timeout=60)))
                strangers[-1].sendall(text)
        answered = answer(serving, history | {"require_complete": True})
        for stranger in strangers:
            with suppress(ConnectionResetError):
                assert stranger.recv(1) == b""
    assert all(replica.running() for replica in replicas)
    check_answers(serving, [answered]).require_pass()
