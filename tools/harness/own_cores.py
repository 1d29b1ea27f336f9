"""A local cluster in which every gateway and replica is a host, with cores that nothing else of ours uses."""

import json
import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from harness.cluster import Cluster
from harness.process import Node


@contextmanager
def pinned(cores: Iterable[int]) -> Iterator[None]:
    """Pins this thread, and so whatever it starts meanwhile."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


class OwnCores:
    """Restarts the cluster's nodes on their cores. Controllers and etcd get the first of the `spare` ones."""

    def __init__(self, cluster: Cluster, cores_by_role: dict[str, int]) -> None:
        self._cluster = cluster
        self.spare = sorted(os.sched_getaffinity(0))
        self._cores: dict[str, list[int]] = {}
        description = cluster.description()
        servers = [node for node in description["nodes"] if node["role"] in cores_by_role]
        if (needed := 1 + sum(cores_by_role[node["role"]] for node in servers)) > len(self.spare):
            raise SystemExit(f"this cluster needs {needed} cores, and there are {len(self.spare)}")
        for node in servers:
            count, args = cores_by_role[node["role"]], node["args"]
            self._cores[node["name"]], self.spare = self.spare[:count], self.spare[count:]
            if "--cores" in args:
                del args[args.index("--cores") : args.index("--cores") + 2]
            args += ["--host", node["name"], "--cores", str(count)]
        (cluster.directory / "cluster.json").write_text(json.dumps(description))
        cluster.kill(*cluster.nodes())
        self.start(*cluster.nodes())

    def start(self, *nodes: Node) -> None:
        if others := [node for node in nodes if node.name not in self._cores]:
            with pinned(self.spare[:1]):
                self._cluster.restart(*others)
        for node in nodes:
            if node.name in self._cores:
                with pinned(self._cores[node.name]):
                    self._cluster.restart(node)
