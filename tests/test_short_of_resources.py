"""Idle connections cannot take the descriptors that a node needs."""

import socket
from contextlib import ExitStack

from harness.program import wait_until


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
