"""Nodes that are meant for another cluster, but were given this one's etcd."""

from harness import faults
from harness.program import wait_until


def test_only_nodes_of_the_clusters_own_store_join(start_cluster, exports, tmp_path):
    cluster = start_cluster(1, 3)
    cluster.publish(exports[0])
    cluster.wait_until_ready()
    strangers = [*cluster.nodes("replica")[:2], *cluster.nodes("gateway"), cluster.nodes("controller")[0]]
    stores = [tmp_path, tmp_path / "not-made-yet", tmp_path, tmp_path]
    for node, store in zip(strangers, stores, strict=True):
        disk = {} if node.role == "controller" else {"--data-dir": tmp_path / node.name}
        cluster.relaunch(node, {"--store": store, "--name": f"second-{node.name}"} | disk)
    for node in strangers:
        log = cluster.directory / f"{node.name}.relaunched.log"
        wait_until(lambda log=log: "an etcd of its own" in log.read_text(), f"{node.name} to say why")
        assert "joined" not in log.read_text()
    assert not [node for node in cluster.status()["nodes"] if node["name"].startswith("second-")]

    # A replacement with an empty disk is no stranger, even while the store cannot say so.
    replacement = cluster.node(strangers[0].name)
    cluster.kill(replacement)
    faults.wipe_disk(replacement)
    with faults.away(cluster.directory / "store"):
        cluster.restart(replacement)
        cluster.wait_until_ready(cluster.node(replacement.name))
