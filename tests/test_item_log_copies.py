"""A replica takes nothing from the item log of a copy of the store."""

import json

import numpy as np
import pytest
from arms import model
from test_store_copies import copy_store

from genpin import Writer
from harness.cable import Cable
from harness.cluster import local_cluster
from harness.program import wait_until

ADDED = 5000


def add(cluster, export, item):
    with Writer.local(cluster.directory) as writer:
        writer.add_unsealed(export.training_run, np.array([item]), 2 * np.load(export.vectors)[:1])


@pytest.mark.parametrize("has_etcd", [True, False])
def test_a_replica_on_a_drills_store_does_not_serve_its_additions(start_cluster, tmp_path, has_etcd):
    cluster = start_cluster(1, 2, "--gateways", 1)
    cluster.publish(export := model(tmp_path, 0))
    cluster.wait_until_ready()
    store = copy_store(cluster, tmp_path / "drill/store")
    with local_cluster(tmp_path / "drill", 1, 2) as drill:
        drill.wait_until_ready()
        for item in ADDED + 1, ADDED + 2:
            add(drill, export, item)

    with Cable() as cable:
        etcd = ",".join(cable.lead_to(member.grpc) for member in cluster.nodes("etcd"))
        if not has_etcd:
            cable.cut()
        stray = cluster.relaunch(cluster.nodes("replica")[0], {"--store": store, "--etcd": etcd})
        log = cluster.directory / f"{stray.name}.relaunched.log"
        wait_until(lambda: "another item log" in log.read_text() or stray.ready(), "its load to end")
        assert not stray.ready()
        if has_etcd:
            cluster.wait_for_status("the cause", lambda status: "another item log" in json.dumps(status))
        add(cluster, export, ADDED)
        request = {"item_ids": [0], "min_position": 1, "require_complete": True}
        for _ in range(50):
            ids = wait_until(lambda: cluster.query(request)[1].get("itemIds"), "an answer")
            assert [item for item in map(int, ids) if item >= ADDED] == [ADDED]


def test_a_replica_restarts_without_etcd_after_a_chmod_of_its_store(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    cluster.kill(*cluster.nodes("etcd"))
    for path in (cluster.directory / "store").rglob("*.json"):
        path.chmod(path.stat().st_mode)
    replica = cluster.relaunch(cluster.nodes("replica")[0], {})
    log = cluster.directory / f"{replica.name}.relaunched.log"
    wait_until(lambda: "another item log" in log.read_text() or replica.ready(), "its load to end")
    assert replica.ready()
