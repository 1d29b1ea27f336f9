"""The last confirmed write stands, whatever call was given up before it."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import grpc
import numpy as np
import pytest

from genpin import Writer
from genpin.v1 import items_pb2 as pb
from harness.cable import Cable
from harness.cluster import local_cluster


@pytest.fixture(scope="module")
def cluster(attributed, indexes, tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1, indexes=indexes) as cluster:
        cluster.publish(attributed[0])
        yield cluster


@pytest.fixture(scope="module")
def video(attributed):
    return int(np.load(attributed[0].ids)[0])


def videos_of(cluster, creator, position):
    wanted = {"filter": [{"attribute": "creator", "any_of_ints": [creator]}], "min_position": position}
    code, answer = cluster.query(wanted)
    assert code == 200 and not answer["partial"], answer
    return list(map(int, answer["itemIds"]))


def stub(channel, method):
    return channel.unary_unary(f"/genpin.v1.Items/{method}")


def test_a_call_is_dropped_if_the_controller_cannot_hear_that_it_was_given_up(cluster, video):
    column = pb.AttributeColumn(name="creator", values=[pb.AttributeValue(ints=[-6])])
    request = pb.SetAttributesRequest(item_ids=[video], attributes=[column]).SerializeToString()
    standby, leader = sorted(
        cluster.nodes("controller"), key=lambda node: node.name == cluster.status()["controller"]
    )
    with Cable() as cable, grpc.insecure_channel(cable.lead_to(standby.grpc)) as far:
        stub(far, "GetState")(b"")
        cluster.pause(standby)
        call = stub(far, "SetAttributes").future(request)
        with pytest.raises(grpc.FutureTimeoutError):
            call.result(timeout=2)
        cable.cut()
        call.cancel()
        with Writer(leader.grpc) as writer:
            writer.set_attributes([video], {"creator": [-18]})
        cluster.resume(standby)
        with Writer(standby.grpc) as writer:
            position = writer.set_attributes([-1], {"creator": [-1]}).position
        assert videos_of(cluster, -18, position) == [video]


@contextmanager
def recording_proxy(channel, sent):
    def forward(method, request, _):
        sent[method] = request
        return stub(channel, method)(request)

    methods = {
        method: grpc.unary_unary_rpc_method_handler(partial(forward, method))
        for method in ("GetState", "AddItems", "SetAttributes")
    }
    handler = grpc.method_handlers_generic_handler("genpin.v1.Items", methods)
    server = grpc.server(ThreadPoolExecutor(2), [handler])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    try:
        yield f"127.0.0.1:{port}"
    finally:
        server.stop(None)


def test_a_writers_call_that_a_proxy_delivers_again_is_refused(cluster, attributed, video):
    address, sent = cluster.nodes("controller")[0].grpc, {}
    with grpc.insecure_channel(address) as channel, Writer(address) as writer:
        with recording_proxy(channel, sent) as proxy, Writer(proxy) as far:
            far.add_unsealed(attributed[0].training_run, [-2], np.load(attributed[0].vectors)[:1])
            far.set_attributes([video], {"creator": [-7]})
        writer.set_attributes([video], {"creator": [-19]})
        for method in "SetAttributes", "AddItems":
            with pytest.raises(grpc.RpcError) as refusal:
                stub(channel, method)(sent[method])
            assert refusal.value.code() == grpc.StatusCode.ABORTED
        assert videos_of(cluster, -19, writer.state().position) == [video]


def test_writers_that_race_for_one_value_all_succeed_and_the_last_stands(cluster, video):
    def write(creator):
        with Writer(cluster.nodes("controller")[creator % 2].grpc, timeout=300) as writer:
            return writer.set_attributes([video], {"creator": [creator]}).position

    creators = range(-140, -100)
    with ThreadPoolExecutor(len(creators)) as pool:
        positions = dict(zip(creators, pool.map(write, creators), strict=True))
    last = max(positions.values())
    (winner,) = (creator for creator in creators if videos_of(cluster, creator, last))
    assert positions[winner] == last
