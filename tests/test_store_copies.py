"""A copy of the store becomes a cluster of its own, and until then is no part of the original."""

import os
import shutil
from contextlib import closing
from http.client import HTTPConnection

import grpc
import pytest

from genpin.v1 import items_pb2 as pb
from harness import faults
from harness.cable import Cable
from harness.cluster import local_cluster
from harness.program import genpin, wait_until


@pytest.fixture
def original(start_cluster, exports):
    cluster = start_cluster(1, 1)
    cluster.publish(exports[0])
    return cluster


def copy_store(cluster, to, **options):
    return shutil.copytree(
        cluster.directory / "store", to, ignore=shutil.ignore_patterns(".*", "room-check"), **options
    )


def id_of(cluster):
    cluster.wait_until_ready()
    answered = cluster.query({})[1]["clusterId"]
    assert answered == cluster.status()["cluster_id"]
    return answered


def lose_etcd(cluster):
    cluster.kill(*(nodes := cluster.nodes()))
    for member in cluster.nodes("etcd"):
        faults.wipe_disk(member)
    cluster.restart(*nodes)


def test_a_cluster_on_a_copy_has_its_own_id_and_keeps_it_when_etcd_is_lost(original, tmp_path):
    copy_store(original, tmp_path / "west/store")
    with local_cluster(tmp_path / "west", 1, 1) as west:
        own = id_of(west)
        assert own != id_of(original)
        assert west.query({"min_generation": 9, "cluster_id": id_of(original)})[0] == 200
        lose_etcd(west)
        west.run("recover", "--same-cluster")
        assert id_of(west) == own


def test_a_cluster_on_a_clone_has_its_own_id(original):
    """The store itself stands in for a clone, which is the same to the last bit."""
    before = id_of(original)
    lose_etcd(original)
    said = original.run("recover").stdout
    assert before != id_of(original) and id_of(original) in said


def test_neither_a_new_replica_nor_a_controller_on_a_copy_takes_part(original, tmp_path):
    on_copy = {"--store": copy_store(original, tmp_path / "copy")}
    original.relaunch(original.nodes("controller")[0], on_copy)
    original.wait_for_status("the copy", lambda status: "a copy of the one" in str(status["problems"]))

    replica = original.nodes("replica")[0]
    log = original.directory / f"{replica.name}.relaunched.log"
    original.relaunch(replica, on_copy | {"--name": "stray", "--data-dir": tmp_path / "stray"})
    wait_until(lambda: "a copy that no cluster uses" in log.read_text(), "its refusal")
    assert "stray" not in [node["name"] for node in original.status()["nodes"]]


def test_a_controller_on_a_copy_commits_nothing(original, exports, tmp_path):
    """Its marker would not reach the nodes that go by the store alone."""
    canary = original.publish(exports[1], "--canary", 50)
    sound, *others = original.nodes("controller")
    original.kill(*others)
    original.pause(sound)  # so that no file goes during the copy
    stray = original.relaunch(sound, {"--store": copy_store(original, tmp_path / "copy")})
    original.wait_for_status("the copy", lambda status: "a copy of the one" in str(status["problems"]))
    promotion = original.start("promote", canary)
    original.wait_for_status(
        "a step", lambda status: status["serving"] == canary or status["canary"]["state"] == "promoting"
    )
    status = original.wait_for_status(
        "its refusal",
        lambda status: status["serving"] == canary or "a copy of the one" in status["waiting_for"],
    )
    assert status["serving"] != canary
    original.kill(stray)
    original.restart(sound)
    assert promotion.wait(120) == 0


def test_a_controller_on_a_copy_of_hard_links_stays_out_though_no_gateway_runs(original, tmp_path):
    original.kill(*original.nodes("gateway"))
    original.wait_for_status("no gateway", lambda status: not status["rollout"]["gateways_live"])
    links = copy_store(original, tmp_path / "copy", copy_function=os.link)
    wrong = original.relaunch(original.nodes("controller")[0], {"--store": links})
    refusal = f"{wrong.name}: cannot use the store: this store is a copy"
    original.wait_for_status("the copy", lambda status: refusal in str(status["problems"]))


def test_a_change_of_owner_does_not_make_the_store_a_copy(original):
    original.kill(*original.nodes("etcd"))
    os.chown(original.directory / "store/default/cluster.json", os.getuid(), os.getgid())
    gateway = original.relaunch(original.nodes("gateway")[0], {})
    gateway.wait_until_ready()
    wait_until(lambda: gateway.query({"require_complete": True})[0] == 200, "a complete answer")


def test_a_controller_on_an_empty_mount_point_sends_writers_elsewhere(original, tmp_path):
    mount = tmp_path / "mount"
    mount.mkdir()
    controller = original.relaunch(original.nodes("controller")[0], {"--store": mount})
    addition = pb.AddItemsRequest(training_run="any", item_ids=[1]).SerializeToString()
    with grpc.insecure_channel(controller.grpc) as channel:
        for method, request in (("GetState", b""), ("AddItems", addition), ("ListMissing", b"")):
            with pytest.raises(grpc.RpcError, match="holds no cluster") as refusal:
                channel.unary_unary(f"/genpin.v1.Items/{method}")(request, wait_for_ready=True, timeout=60)
            assert refusal.value.code() == grpc.StatusCode.UNAVAILABLE
    assert not controller.ready()
    (mount / "default").symlink_to(original.directory / "store/default")
    wait_until(controller.ready, "its readiness")


def test_no_backup_is_held_and_no_log_repaired_in_a_copy(original, tmp_path):
    etcd = ",".join(member.grpc for member in original.nodes("etcd"))
    for name, function in (("copy", shutil.copy2), ("links", os.link)):
        store = copy_store(original, tmp_path / name, copy_function=function)
        for command in (("backup", "begin"), ("items", "repair")):
            done = genpin(*command, "--etcd", etcd, "--store", store, check=False)
            assert done.returncode == 1 and "a copy of the one" in done.stderr, (name, done)


def test_no_backup_is_held_in_a_copy_while_etcd_is_down(original, tmp_path):
    etcd = ",".join(member.grpc for member in original.nodes("etcd"))
    original.kill(*original.nodes("controller"), *original.nodes("etcd"))
    store = copy_store(original, tmp_path / "copy")
    shutil.rmtree(
        store / "default/rosters", ignore_errors=True
    )  # as the manual's copy of a bucket lacks them
    done = genpin("backup", "begin", "--etcd", etcd, "--store", store, check=False)
    assert done.returncode == 1 and "a copy of the one" in done.stderr, done
    original.run("backup end", original.run("backup begin").stdout.strip())


def test_a_gateway_on_a_copy_from_an_earlier_release_leaves_the_originals_replicas_alone(original, tmp_path):
    wait_until(lambda: list(original.directory.glob("store/default/rosters/0*")), "a roster")
    original.kill(*original.nodes("controller"), *original.nodes("etcd"))
    copy = copy_store(original, tmp_path / "copy")
    shutil.rmtree(copy / "default/identity")
    gateway = original.relaunch(original.nodes("gateway")[0], {"--store": copy})
    log = original.directory / f"{gateway.name}.relaunched.log"
    wait_until(lambda: "genpin recover" in log.read_text(), "its verdict")
    wait_until(lambda: gateway.total("genpin_resident_generations") == 1, "its tower")
    assert not gateway.ready() and gateway.query({})[0] == 503


def test_a_bucket_is_itself_by_any_address_and_when_its_settings_are_stored_again(start_cluster, exports):
    cluster = start_cluster(1, 1, "--store", "s3")
    cluster.publish(exports[0])
    bucket, _, endpoint = cluster.description()["store"].partition("?endpoint=http://")
    with closing(HTTPConnection(endpoint)) as s3:
        s3.request("GET", key := f"{bucket.removeprefix('s3:/')}/default/cluster.json")
        s3.request("PUT", key, s3.getresponse().read())
        assert s3.getresponse().status == 200
    with Cable() as cable:
        commands, standbys, nodes = (f"{bucket}?endpoint=http://{cable.lead_to(endpoint)}" for _ in range(3))
        leader = cluster.status()["controller"]
        standby = next(one for one in cluster.nodes("controller") if one.name != leader)
        cluster.relaunch(standby, {"--store": standbys})
        new_disk = cluster.directory / "data/new"
        cluster.relaunch(
            cluster.nodes("replica")[0], {"--store": nodes, "--data-dir": new_disk}
        ).wait_until_ready()
        backup = cluster.run("backup begin", "--store", commands).stdout.strip()
        cluster.kill(cluster.node(leader))
        cluster.run("backup end", backup)
        cluster.publish(exports[1])
        assert "copy" not in str(cluster.status()["problems"])
