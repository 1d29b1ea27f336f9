"""Takedowns through the service Items, with a writer's certificate."""

import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from genpin import Refused, Writer
from genpin.v1 import items_pb2 as pb
from harness.cluster import local_cluster
from harness.program import genpin, wait_until

REQUEST = {"item_ids": [12, 34], "count": 400}


@pytest.fixture(scope="module")
def secured(exports, tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 1, 1, "--tls") as cluster:
        cluster.publish(exports[0])
        yield cluster


def served(cluster):
    status, answer = cluster.query(REQUEST)
    return [int(item) for item in answer["itemIds"]] if status == 200 else None


def listed(cluster):
    return set(map(int, genpin("takedown", "list", "--cluster", cluster.directory).stdout.split()))


def connect(cluster, controller=0):
    files = [cluster.directory / "certs/writer" / name for name in ("ca.pem", "key.pem", "cert.pem")]
    credentials = grpc.ssl_channel_credentials(*(path.read_bytes() for path in files))
    return grpc.secure_channel(cluster.nodes("controller")[controller].grpc, credentials)


def method(channel):
    return channel.unary_unary("/genpin.v1.Items/TakeDown", bytes, pb.TakeDownResponse.FromString)


def test_many_calls_share_a_few_changes_and_bad_ones_fail_alone(secured):
    ids, began = served(secured)[:300], time.monotonic()
    with connect(secured, 0) as first, connect(secured, 1) as second:
        sends = method(first), method(second)
        bad = {words: sends[0].future(sent, 120) for words, sent in (("empty", b""), ("malformed", b"\xff"))}
        calls = [
            sends[item % 2].future(pb.TakeDownRequest(item_ids=[item, item, -7]).SerializeToString(), 120)
            for item in ids
        ]
        replies = [call.result() for call in calls]
        assert time.monotonic() - began > 5, "a gateway that is cut off might still serve them"
        assert not set(ids) & set(served(secured))
        for words, call in bad.items():
            assert call.code().name == "INVALID_ARGUMENT" and words in call.details()
    versions = {reply.takedown_version for reply in replies}
    assert len(versions) < len(ids) / 10, "calls do not share changes"
    assert listed(secured) >= {*ids, -7}
    answer = secured.query(REQUEST | {"return_currency": True})[1]
    assert int(answer["currency"]["takedownVersion"]) == max(versions)
    assert {reply.cluster_id for reply in replies} == {answer["clusterId"]}


def test_a_clients_certificate_takes_nothing_down(secured):
    controllers = [node.grpc for node in secured.nodes("controller")]
    with Writer(controllers, tls_dir=secured.directory / "certs/client", timeout=1) as writer:
        with pytest.raises(Refused):
            writer.take_down([-8])
        with pytest.raises(ValueError, match="one integer for each item"):
            writer.take_down([1.5])
    assert -8 not in listed(secured)


def test_a_takedown_outlasts_its_controller_and_binds_a_paused_gateway(secured):
    item, gateway = served(secured)[0], secured.nodes("gateway")[0]
    with Writer.local(secured.directory, timeout=120) as writer, ThreadPoolExecutor(1) as pool:
        call = pool.submit(writer.take_down, [item])
        wait_until(lambda: item in listed(secured), "the change")
        secured.pause(gateway)
        secured.kill(secured.nodes("controller")[0])
        call.result()
    secured.resume(gateway)
    assert item not in wait_until(lambda: served(secured), "an answer")
