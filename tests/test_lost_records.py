"""What etcd and the store each remember for the other."""

import pytest

from harness import faults
from harness.program import wait_until


def test_the_leader_stores_again_what_a_recovery_would_go_by(start_cluster, exports):
    cluster = start_cluster(1, 1)
    cluster.run("model create", "wide")
    generation = cluster.publish(exports[0], "--model", "wide")
    store = cluster.directory / "store"
    [marker] = store.glob(f"wide/floors/{generation:010}-*")
    records = [marker, store / "default/lineups/0000000001", store / "default/upgraded"]
    wait_until(lambda: all(path.exists() for path in records), "the records")
    for path in records:
        path.unlink()
    wait_until(lambda: all(path.exists() for path in records), "their return")


@pytest.mark.parametrize("mender", ["recover", "the leader"])
def test_a_drain_stays_undone_when_etcd_is_restored(start_cluster, mender):
    cluster = start_cluster(1, 1, "--hosts", 3)
    undone, lasting = (node.name for node in cluster.nodes("replica")[:2])

    def with_etcd_stopped(action):
        members = cluster.nodes("etcd")
        cluster.kill(*members)
        for member in members:
            action(member)
        cluster.restart(*members)
        cluster.wait_for_status("etcd", lambda _: True)

    cluster.run("drain", undone, lasting)
    with_etcd_stopped(faults.save_disk)
    if mender == "recover":
        cluster.kill(*cluster.nodes("controller"))
    cluster.run("drain", "--undo", undone)
    with_etcd_stopped(faults.restore_disk)
    if mender == "recover":
        wait_until(lambda: cluster.run("recover", check=False).returncode == 0, "a recovery")
    cluster.wait_for_status("the drain to end", lambda status: status["drained"] == [lasting])


def test_a_drain_without_the_store_outlasts_an_earlier_restore(start_cluster):
    cluster = start_cluster(1, 1, "--hosts", 2)
    first, second = (node.name for node in cluster.nodes("replica"))

    def with_etcd_stopped(action):
        cluster.kill(*(members := cluster.nodes("etcd")))
        for member in members:
            action(member)
        cluster.restart(*members)
        cluster.wait_for_status("etcd", lambda _: True)

    with_etcd_stopped(faults.save_disk)
    wait_until(lambda: cluster.run("drain", first, check=False).returncode == 0, "a drain")
    cluster.run("drain", "--undo", first)
    with faults.away(cluster.directory / "store"):
        with_etcd_stopped(faults.restore_disk)
        wait_until(lambda: cluster.run("drain", second, check=False).returncode == 0, "a drain")
    cluster.run("recover")
    assert cluster.status()["drained"] == [second]
