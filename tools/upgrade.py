#!/usr/bin/env python3
"""Upgrades a cluster from an earlier build to this one, a zone at a time, under load and the checker."""

import argparse
import signal
import tempfile
import time
from pathlib import Path

from harness import program
from harness.checker import checked_load
from harness.cluster import Cluster, local_cluster
from harness.export import reference_export

# The last zone's gateways go first, or they would be left with no replica that they can speak to.
ORDER = [
    ("replica", "zone-a"),
    ("gateway", "zone-a"),
    ("replica", "zone-b"),
    ("gateway", "zone-b"),
    ("gateway", "zone-c"),
    ("replica", "zone-c"),
]


def restart(cluster: Cluster, role: str, zone: str | None = None) -> None:
    for node in cluster.nodes(role):
        if zone in (None, node.zone):
            cluster.kill(node, number=signal.SIGTERM)
            cluster.restart(node)
            program.wait_until(cluster.node(node.name).ready, f"{node.name} to be ready")
    time.sleep(3)  # Clients reconnect.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("earlier", type=Path, help="the earlier build's genpin")
    this, program.GENPIN = program.GENPIN, parser.parse_args().earlier
    with (
        tempfile.TemporaryDirectory() as scratch,
        local_cluster(Path(scratch) / "cluster", 4, 3, "--gateways", 3) as cluster,
    ):
        first, second = (reference_export(Path(scratch), 20_000, run, requests=2_000) for run in (1, 2))
        generation = cluster.publish(first)
        cluster.wait_until_ready()
        program.GENPIN = this
        with checked_load(cluster, first) as load:
            restart(cluster, "controller")
            for role, zone in ORDER[:2]:
                restart(cluster, role, zone)
            rollout = cluster.start_publish(second)
            cluster.wait_for_status("a hold", lambda status: status["held"] or rollout.done())
            print(cluster.run("status").stdout)
            for role, zone in ORDER[2:]:
                restart(cluster, role, zone)
            rollout.generation()
            cluster.rollback(generation)
        sent, complete = (load.summary()[key] for key in ("sent", "complete"))
    print(f"{complete} of {sent} requests got a complete answer, and the checker passed")
    raise SystemExit(complete != sent)


if __name__ == "__main__":
    main()
