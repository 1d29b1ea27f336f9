"""Times rollouts on a local cluster of many nodes, and measures what etcd and the controllers spend.

./dev run python bench/many_nodes.py --dir out/many-nodes
"""

import argparse
import time
from collections.abc import Callable
from pathlib import Path

from harness.cluster import Cluster, local_cluster
from harness.export import reference_export

IDLE_SECONDS = 20


def measure(cluster: Cluster, label: str, action: Callable[[], object]) -> None:
    nodes = cluster.nodes()
    before, began = [node.cpu_seconds() for node in nodes], time.monotonic()
    action()
    seconds = time.monotonic() - began
    cores = [(node.cpu_seconds() - spent) / seconds for node, spent in zip(nodes, before)]
    by_role = {
        role: [used for node, used in zip(nodes, cores) if node.role == role]
        for role in ("etcd", "controller", "replica")
    }
    print(
        f"{label}: {seconds:.1f} s; cores: busiest etcd member {max(by_role['etcd']):.2f}, "
        f"all members {sum(by_role['etcd']):.2f}, leading controller {max(by_role['controller']):.2f}, "
        f"all replicas {sum(by_role['replica']):.2f}",
        flush=True,
    )


def await_acknowledgement(cluster: Cluster) -> None:
    staged = cluster.status()["history"][0]["id"]
    while cluster.status()["acknowledged"] != staged:
        time.sleep(0.5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="a new directory; it keeps the logs")
    parser.add_argument("--shards", type=int, default=64)
    parser.add_argument("--replicas", type=int, default=16)
    parser.add_argument("--gateways", type=int, default=8)
    parser.add_argument("--items", type=int, default=20_000)
    arguments = parser.parse_args()
    arguments.dir.mkdir(parents=True)
    exports = [reference_export(arguments.dir, arguments.items, number, requests=100) for number in (1, 2)]
    sizes = (arguments.shards, arguments.replicas, "--gateways", arguments.gateways)
    with local_cluster(arguments.dir / "cluster", *sizes) as cluster:
        for export in exports:
            cluster.publish(export, "--no-wait")
            measure(cluster, "from staged to acknowledged", lambda: await_acknowledgement(cluster))
        measure(cluster, "rollback", lambda: cluster.rollback(1))
        measure(cluster, "idle", lambda: time.sleep(IDLE_SECONDS))


if __name__ == "__main__":
    main()
