"""Open bugs in copies of the store."""

import hashlib

import pytest
from arms import model
from open_bug import shows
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
