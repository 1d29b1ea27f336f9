"""The gRPC service Items, as a writer with nothing but its proto sees it."""

from concurrent.futures import ThreadPoolExecutor

import grpc
import numpy as np
import pytest

from genpin import Writer
from genpin.v1 import items_pb2 as pb
from harness.checker import check_answers
from harness.cluster import local_cluster
from harness.footprint import Footprint
from harness.program import wait_until
from harness.uploads import items_of, judge_as_whole, without

LATE = 300


@pytest.fixture(scope="module")
def late(attributed, tmp_path_factory):
    return items_of(
        attributed[0], np.load(attributed[0].ids)[:LATE], tmp_path_factory.mktemp("late") / "items"
    )


@pytest.fixture(scope="module")
def secured(attributed, late, tmp_path_factory):
    catalog = without(attributed[0], np.load(late.ids), tmp_path_factory.mktemp("late") / "catalog")
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1, "--tls") as cluster:
        cluster.publish(catalog)
        judge_as_whole(cluster, catalog, attributed[0])
        yield cluster


def connect(cluster, role="writer", controller=0):
    files = [cluster.directory / "certs" / role / name for name in ("ca.pem", "key.pem", "cert.pem")]
    credentials = grpc.ssl_channel_credentials(*(path.read_bytes() for path in files if path.exists()))
    return grpc.secure_channel(cluster.nodes("controller")[controller].grpc, credentials)


def call(channel, method, request):
    send = channel.unary_unary(f"/genpin.v1.Items/{method}", bytes, pb.ItemLogState.FromString)
    return send(request.SerializeToString(), timeout=120)


def addition(items, rows, **changes):
    fields = {
        "training_run": items.training_run,
        "item_ids": np.load(items.ids)[rows],
        "vectors": np.load(items.vectors)[rows].ravel(),
        "tags": np.load(items.directory / "item_vectors.tags.npy")[rows],
    }
    return pb.AddItemsRequest(**fields | changes)


def test_single_uploads_through_both_controllers_are_served(secured, attributed, late):
    channels = [connect(secured, controller=number) for number in range(2)]
    with ThreadPoolExecutor(50) as pool:
        states = list(
            pool.map(lambda row: call(channels[row % 2], "AddItems", addition(late, [row])), range(LATE))
        )
    position = max(state.position for state in states)
    assert position < LATE / 2, "calls do not share entries"
    assert [(run.name, run.serving, run.dim) for run in states[0].runs] == [(late.training_run, True, 128)]
    assert call(channels[1], "GetState", pb.GetStateRequest()).position >= position

    requests = [request | {"min_position": position} for request in attributed[0].first_requests(30)]
    pairs = [(request, secured.query(request)[1]) for request in requests]
    check_answers(secured, pairs).require_pass()
    assert {int(item) for _, answer in pairs for item in answer["itemIds"]} & set(np.load(late.ids))

    missing = channels[0].unary_stream("/genpin.v1.Items/ListMissing", bytes, pb.ItemIds.FromString)
    assert not list(missing(pb.ListMissingRequest(training_run=late.training_run).SerializeToString()))


def test_an_addition_names_the_ids_whose_attributes_it_did_not_set(start_cluster, attributed):
    cluster = start_cluster(4, 2, "--tls")
    cluster.publish(attributed[0])
    cluster.wait_until_ready()
    old = int(np.load(attributed[0].ids)[0])
    vectors = np.load(attributed[0].vectors)

    def add(creators):
        ids, attributes = list(creators), {"creator": list(creators.values())}
        return writer.add_unsealed(attributed[0].training_run, ids, vectors[: len(ids)], attributes)

    def ignored(creators):
        return wait_until(lambda: (state := add(creators)).unchecked == () and state, "the replicas").ignored

    with Writer.local(cluster.directory) as writer:
        assert ignored({-1: 5, -2: 5}) == ignored({-1: 5, -2: 5}) == ()
        with pytest.warns(UserWarning, match="had 2 of these ids already, such as -2"):
            assert ignored({-1: 5, -2: 6, -3: 6, old: 6}) == (-2, old)
        first, *others = cluster.nodes("replica")
        cluster.pause(first)
        assert ignored(dict.fromkeys(range(-40, -3), 7)) == ()
        cluster.pause(*others)
        assert add({-2: 6}).unchecked == (-2,)


def test_an_addition_names_the_ids_that_keep_another_vector(start_cluster, exports, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(exports[0])
    run, ids = exports[0].training_run, [int(np.load(exports[0].ids)[0]), -1]
    first, other = np.split(np.load(exports[0].vectors)[:4], 2)

    def told(vectors):
        np.save(tmp_path / "ids.npy", ids)
        np.save(tmp_path / "vectors.npy", vectors)
        files = "--ids", tmp_path / "ids.npy", "--vectors", tmp_path / "vectors.npy"
        notes = cluster.run("items add", *files, "--training-run", run, "--unsealed").stderr
        state = writer.add_unsealed(run, ids, vectors)
        checked = "could not check" not in notes and not state.unchecked
        return checked and ("2 of these items keep other vectors" in notes, "Warning" in notes, state.ignored)

    with Writer.local(cluster.directory) as writer:
        assert wait_until(lambda: told(first), "a check") == (False, False, ())
        assert wait_until(lambda: told(np.nextafter(first, 9)), "a check") == (False, False, ())
        with pytest.warns(UserWarning, match="had 2 of these ids already"):
            assert wait_until(lambda: told(other), "a check") == (True, True, tuple(ids))


def test_calls_of_empty_values_take_little_memory(start_cluster, attributed):
    cluster = start_cluster(1, 1)
    cluster.publish(attributed[0])
    controller = cluster.nodes("controller")[0]
    columns = [pb.AttributeColumn(name="creator", values=[pb.AttributeValue()] * 2_000_000)]
    request = pb.SetAttributesRequest(item_ids=[1], attributes=columns)

    def send(_):
        with pytest.raises(grpc.RpcError, match="2000000 values for 1 ids"):
            call(grpc.insecure_channel(controller.grpc), "SetAttributes", request)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(send, range(4)))
    assert Footprint.of(controller).peak_memory < 200 << 20


def column(name, **values):
    return [pb.AttributeColumn(name=name, values=[pb.AttributeValue(**values)])]


@pytest.mark.parametrize(
    ("changes", "code", "words"),
    [
        ({"training_run": "other"}, "FAILED_PRECONDITION", "not staged, serving or a rollback target"),
        ({"tags": []}, "FAILED_PRECONDITION", "no tags"),
        ({"tags": [1], "unsealed": True}, "FAILED_PRECONDITION", "the seal does not hold"),
        ({"tags": [1, 2]}, "INVALID_ARGUMENT", "2 tags for 1 ids"),
        ({"vectors": [1]}, "INVALID_ARGUMENT", "128 dimensions"),
        ({"vectors": [np.inf] * 128}, "INVALID_ARGUMENT", "not finite"),
        ({"item_ids": []}, "INVALID_ARGUMENT", "no item_ids"),
        (
            {"attributes": column("regoin", strings=["DE"])},
            "INVALID_ARGUMENT",
            "the cluster has no attribute",
        ),
        ({"attributes": column("creator", strings=["me"])}, "INVALID_ARGUMENT", "is an int64"),
        ({"attributes": column("creator", ints=[1, 2])}, "INVALID_ARGUMENT", "is an int64"),
        ({"attributes": 2 * column("creator")}, "INVALID_ARGUMENT", "two attributes"),
    ],
)
def test_a_bad_addition_is_refused(secured, late, changes, code, words):
    with pytest.raises(grpc.RpcError) as refusal:
        call(connect(secured), "AddItems", addition(late, [0], **changes))
    assert refusal.value.code().name == code and words in refusal.value.details()


def test_only_writers_and_members_may_call_and_a_writer_is_no_member(secured):
    assert call(connect(secured, "operator"), "GetState", pb.GetStateRequest()).runs
    with pytest.raises(grpc.RpcError):
        call(connect(secured, "client"), "GetState", pb.GetStateRequest())
    assert secured.run("status", "--tls-dir", secured.directory / "certs/writer", check=False).returncode == 1
