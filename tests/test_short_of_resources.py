"""Nodes that can have no further thread or descriptor serve on, and catch up afterwards."""

import os
import resource
import socket
from contextlib import ExitStack

from harness.program import wait_until


def limit_descriptors(node, most):
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (most, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))


def test_nodes_without_a_free_descriptor_survive_a_rollout(start_cluster, exports):
    cluster = start_cluster(1, 3)
    cluster.publish(exports[0])
    cluster.wait_until_ready()
    # Enough to begin a file, and not for the event loop of a copy from a peer.
    short = cluster.nodes("replica")[1:]
    for node in short:
        used = set(map(int, os.listdir(f"/proc/{node.pid}/fd")))
        limit_descriptors(node, sorted(set(range(len(used) + 2)) - used)[1] + 1)
    cluster.publish(exports[1], "--no-wait")
    wait_until(
        lambda: cluster.status()["serving"] == 2 or not all(n.running() for n in short) or stuck(cluster),
        "a try",
    )
    assert all(node.running() for node in short)
    for node in short:
        limit_descriptors(node, 1024)
    cluster.wait_for_status("the rollout", lambda status: status["acknowledged"] == 2)


def stuck(cluster):
    return "open files" in str(cluster.status())


def listens(address):
    host, port = address.split(":")
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0


def test_idle_connections_leave_a_replica_descriptors(start_cluster, exports):
    cluster = start_cluster(1, 1)
    peer = next(node["peer"] for node in cluster.description()["nodes"] if node["role"] == "replica")
    replica = cluster.relaunch(cluster.nodes("replica")[0], {}, ["prlimit", "--nofile=256"])
    wait_until(lambda: listens(replica.http) and listens(peer), "the replica")
    with ExitStack() as idle:
        for host, port in [address.split(":") for address in (replica.http, peer)] * 128:
            idle.enter_context(socket.create_connection((host, int(port))))
        assert cluster.start_publish(exports[0]).generation(60) == 1
