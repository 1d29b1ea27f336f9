"""Open bugs in copies of the store."""

import base64
import hashlib
import json
import shutil
import subprocess
from contextlib import suppress

import pytest
from arms import model
from open_bug import shows
from pyarrow import fs
from test_control_faults import etcdctl
from test_store_copies import copy_store, id_of
from test_stored_formats import STORED, unpack
from test_stores_of_releases import has_what_was_confirmed_after_the_restore, opened

from harness.cluster import Cluster, local_cluster
from harness.program import genpin, wait_until


@shows("B2015: without the files' times, what a restored cluster of 0.6.0 ignored stays ignored")
def test_what_0_6_0_ignored_comes_back_in_a_copy_without_times(tmp_path):
    for path in unpack(STORED / "restored-by-0.6.0.tar.xz", tmp_path).rglob("*"):
        path.touch()
    with opened(tmp_path) as cluster:
        assert has_what_was_confirmed_after_the_restore(cluster)


@shows("B2030: a cluster on a clone of the store's disk has the original's id")
def test_a_cluster_on_a_clone_has_its_own_id(tmp_path):
    with local_cluster(tmp_path / "east", 1, 1) as east:
        east.publish(model(tmp_path, 0))
        original = id_of(east)
    west = Cluster(tmp_path / "west", 1)
    try:  # The store itself stands in for a clone, which is the same to the last bit.
        genpin("cluster", "up", "--dir", west.directory, "--store", east.directory / "store", check=False)
        west.hold_ports()
        west.restart()
        west.run("recover")
        assert id_of(west) != original
    finally:
        west.down()


@shows("B215: a gateway on a copy that 0.6.0 wrote uses the original's replicas until `recover`")
def test_a_gateway_on_an_old_copy_leaves_the_originals_replicas_alone(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(model(tmp_path, 0))
    cluster.kill(*cluster.nodes("controller"), *cluster.nodes("etcd"))
    stamp = str((cluster.directory / "store/default/cluster.json").stat().st_ctime_ns).encode()
    copy = copy_store(cluster, tmp_path / "copy")
    roster = max(copy.glob("default/rosters/*"))
    message = roster.read_bytes().partition(b"\n")[2]
    unstamped = message[: message.index(stamp) - 2]  # The field's tag and length go too.
    roster.write_bytes(hashlib.sha256(unstamped).hexdigest().encode() + b"\n" + unstamped)
    gateway = cluster.relaunch(cluster.nodes("gateway")[0], {"--store": copy})
    with pytest.raises(TimeoutError):
        wait_until(gateway.ready, "its readiness", 90)


@shows(
    "B2592: after a `chown`, new controllers take the store of 0.6.0 for a copy until a node is upgraded",
    race=True,
)
def test_a_change_of_owner_during_the_upgrade_does_not_make_the_store_a_copy(start_cluster, tmp_path):
    cluster, key = start_cluster(1, 1), "/genpin/default/record"
    cluster.publish(model(tmp_path, 0))
    cluster.kill(*cluster.nodes("controller"), *cluster.nodes("gateway"), *cluster.nodes("replica"))
    # Nodes of 0.6.0 report no stamp.
    wait_until(
        lambda: "kvs" not in etcdctl(cluster, "get", "--prefix", "/genpin/default/status/"), "no reports"
    )
    record = base64.b64decode(json.loads(etcdctl(cluster, "get", key))["kvs"][0]["value"])
    put = ["etcdctl", f"--endpoints={cluster.nodes('etcd')[0].grpc}", "put", key]
    subprocess.run(put, input=record + b"\x92\x2d\x00", check=True)  # An empty store_stamp, as in 0.6.0.
    config = cluster.directory / "store/default/cluster.json"
    config.chmod(config.stat().st_mode)  # It moves the ctime, as `chown` does.
    cluster.restart(*cluster.nodes("controller"))
    with pytest.raises(TimeoutError):
        wait_until(lambda: "this store is a copy" in str(cluster.status()), "a controller's objection", 90)


@shows("B2462: without etcd, `backup begin` takes a copy that has no roster for the store")
def test_no_backup_is_held_in_a_copy_without_a_roster(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(model(tmp_path, 0))
    etcd = ",".join(member.grpc for member in cluster.nodes("etcd"))
    cluster.kill(*cluster.nodes("controller"), *cluster.nodes("etcd"))
    copy = copy_store(cluster, tmp_path / "copy")
    shutil.rmtree(copy / "default/rosters", ignore_errors=True)
    assert genpin("backup", "begin", "--etcd", etcd, "--store", copy, check=False).returncode == 1


@shows("B2593: after `recover` has mended a bucket's settings, `status` calls it a copy", race=True)
def test_a_bucket_whose_settings_are_mended_is_no_copy(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--store", "s3")
    cluster.publish(model(tmp_path, 0))
    cluster.run("keep", 1)  # It calls for a clean-up, which stores the spare.
    prefix, _, endpoint = cluster.description()["store"].removeprefix("s3://").partition("?endpoint=")
    s3 = fs.S3FileSystem(anonymous=True, region="us-east-1", endpoint_override=endpoint.partition("&")[0])
    sound = json.loads(s3.open_input_stream(key := f"{prefix}/default/cluster.json").read())
    with s3.open_output_stream(key) as config:
        config.write(json.dumps(sound | {"replicas": 7}).encode())
    wait_until(lambda: cluster.run("recover", check=False).returncode == 0, "the recovery")
    with suppress(TimeoutError):
        wait_until(lambda: "is a copy" in str(cluster.status()["problems"]), "the false alarm", 30)
    wait_until(lambda: "is a copy" not in str(cluster.status()["problems"]), "the alarm's end", 45)
