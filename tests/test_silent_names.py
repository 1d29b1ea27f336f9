"""A name server that stops answering cuts nobody off from a host that is known."""

import json
import re

from harness.network import Network, isolated, use_own_tmp
from harness.program import wait_until


@isolated
def test_replicas_etcd_and_the_store_are_dialled_again_without_a_name_server(
    start_cluster, exports, tmp_path
):
    network = Network(tmp_path)
    network.names["here.test"] = ["127.0.0.1"]
    # SeaweedFS names sockets in /tmp by its ports, which a cluster outside this network may have too.
    use_own_tmp(tmp_path.parent)
    cluster = start_cluster(1, 1, "--store", "s3")
    described = cluster.description()
    ours = [node for node in described["nodes"] if node["role"] in ("controller", "gateway", "replica")]
    for node in ours:
        node["args"] += ["--advertise", node["grpc"]] if node["role"] == "replica" else []
        for at, flag in enumerate(node["args"]):
            if flag in ("--etcd", "--store", "--advertise"):
                node["args"][at + 1] = re.sub(r"127\.0\.0\.1", "here.test", node["args"][at + 1])
    (cluster.directory / "cluster.json").write_text(json.dumps(described))
    cluster.restart(*(cluster.node(node["name"]) for node in ours))
    cluster.publish(exports[0])

    # Every connection by name ends. The replica itself goes by addresses, as a new process knows none.
    network.silent |= {"here.test", "here.test.test"}
    (replica,) = cluster.nodes("replica")
    etcd = ",".join(node.grpc for node in cluster.nodes("etcd"))
    cluster.relaunch(replica, {"--etcd": etcd, "--store": described["store"]})
    cluster.restart(*cluster.nodes("etcd"), *cluster.nodes("store"))

    (gateway,) = cluster.nodes("gateway")
    wait_until(lambda: gateway.query({"require_complete": True})[0] == 200, "a complete answer")
    wait_until(lambda: gateway.total("genpin_etcd_reachable"), "etcd")
    cluster.takedown("add", [1])  # for which the gateway must read the store
