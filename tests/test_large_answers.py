"""What a request makes a gateway hold, send or log is bounded."""

import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from pathlib import Path

import grpc
import numpy as np
import pytest
from towers import DIM, item_vectors, tower, write_export

from genpin.v1 import candidates_pb2 as pb
from harness.cluster import local_cluster
from harness.footprint import Footprint
from harness.program import wait_until

WIDE, LIMIT_MIB = 8192, 384
VECTORS = np.tile(item_vectors(), WIDE // DIM)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    graph = tower(
        "user_vector = Tile(pooled, times)", output=f"float[batch,{WIDE}] user_vector", times=[1, WIDE // DIM]
    )
    export = write_export(tmp_path_factory.mktemp("wide"), graph)
    np.save(export.vectors, VECTORS)
    with local_cluster(tmp_path_factory.mktemp("cluster"), 1, 1, "--gateways", 1) as cluster:
        cluster.relaunch(cluster.nodes("gateway")[0], {"--memory-limit": f"{LIMIT_MIB}MiB"})
        cluster.publish(export)
        cluster.wait_until_ready()
        yield cluster


def answer_to(cluster, request):
    def ask():
        code, answer = cluster.query(request)
        return code == 200 and answer

    return wait_until(ask, "an answer")


def test_item_vectors_come_with_any_exclusions(cluster):
    seen = np.argsort(-(VECTORS @ VECTORS[:16].T).max(1))[:1900]
    request = {"like_item_ids": list(range(16)), "exclude_item_ids": seen.tolist(), "count": 32}
    answer = answer_to(cluster, request | {"min_per_vector": 2, "return_item_vectors": True})
    ids = list(map(int, answer["itemIds"]))
    assert len(ids) == 32 and np.allclose(answer["itemVectors"], VECTORS[ids].ravel(), atol=1e-4)


def test_no_answer_is_too_large_for_a_client(cluster):
    request = {"like_item_ids": list(range(16)), "count": 117, "return_item_vectors": True}
    code, refusal = cluster.query(request | {"return_user_vector": True})
    assert code == 400 and "the limit on count is 109" in refusal["message"]


def test_large_answers_keep_a_gateway_within_its_limit(cluster):
    gateway, request = (
        cluster.nodes("gateway")[0],
        {"item_ids": [1], "count": 117, "return_item_vectors": True},
    )

    def ask(_):
        with suppress(OSError, HTTPException), closing(HTTPConnection(gateway.http)) as connection:
            connection.request("POST", "/v1/candidates", json.dumps(request))
            connection.getresponse().read()

    with ThreadPoolExecutor(100) as pool:
        list(pool.map(ask, range(400)))
    peak_kib = int(Path(f"/proc/{gateway.pid}/status").read_text().partition("VmHWM:")[2].split()[0])
    assert peak_kib >> 10 < LIMIT_MIB
    assert len(answer_to(cluster, request)["itemVectors"]) == 117 * WIDE


def bytes_from(replica):
    sockets = subprocess.check_output(["ss", "-Htni", "dst", replica.grpc], text=True)
    return sum(map(int, re.findall(r"bytes_received:(\d+)", sockets)))


def test_one_item_vector_of_many_queries_keeps_a_gateway_within_its_limit(cluster):
    def bytes_for_an_answer():
        before = bytes_from(replica)
        vectors = cluster.query(request)[1].get("itemVectors", [])
        return len(vectors) == WIDE and max(0, bytes_from(replica) - before)

    [gateway], [replica] = cluster.nodes("gateway"), cluster.nodes("replica")
    request = {"like_item_ids": list(range(14)), "count": 1, "return_item_vectors": True}
    # It needs 15 vectors, and none for the other hits.
    assert wait_until(bytes_for_an_answer, "an answer") < 100 * 4 * WIDE
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(cluster.query, [request] * 24))
    assert Footprint.of(gateway).peak_memory >> 20 < LIMIT_MIB


def test_bad_text_does_not_flood_the_log(start_cluster):
    cluster = start_cluster(1, 1)
    gateway, wire = cluster.nodes("gateway")[0], pb.CandidatesRequest(model="Zxrich").SerializeToString()
    with grpc.insecure_channel(gateway.grpc) as channel:
        for _ in range(500):
            with pytest.raises(grpc.RpcError):
                channel.unary_unary("/genpin.v1.Candidates/GetCandidates")(wire.replace(b"x", b"\xfc"))
    log = cluster.directory / f"logs/{gateway.name}.log"
    assert wait_until(lambda: log.read_text().count("UTF-8"), "a line on it") < 50
