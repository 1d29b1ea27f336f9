"""Replaces the replicas of a local cluster one by one, as a fleet of spot machines does."""

import random
import signal
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import replace
from ipaddress import IPv4Address

from harness import program
from harness.cluster import Cluster
from harness.footprint import fetched_bytes
from harness.process import Node

FIRST_ADDRESS = IPv4Address("127.77.0.1")  # Each new replica has an address of its own, as on a new machine.


class Churn:
    """cluster.json does not list the new replicas, so ask here for nodes, and kill them here."""

    def __init__(self, cluster: Cluster, every_seconds: float) -> None:
        self.cluster, self._every_seconds = cluster, every_seconds
        self._lock = threading.RLock()
        self._replicas = cluster.nodes("replica")
        self._command = self._replicas[0].command()
        self._started: list[subprocess.Popen[bytes]] = []
        self._read: dict[int, int] = {}  # from the store, by process, as last seen

    def nodes(self, role: str | None = None) -> list[Node]:
        with self._lock:
            nodes = [node for node in self.cluster.nodes() if node.role != "replica"] + self._replicas
        return [node for node in nodes if role in (None, node.role)]

    @contextmanager
    def running(self) -> Iterator[None]:
        """The new replicas are killed on leaving."""
        stop = threading.Event()
        try:
            with ThreadPoolExecutor(1) as pool:
                replacing = pool.submit(self._keep_replacing, stop)
                try:
                    yield
                finally:
                    stop.set()
                replacing.result()
        finally:
            for process in self._started:
                process.kill()
                process.wait()

    def kill(self, nodes: list[Node]) -> list[Node]:
        self._give_up(nodes)
        self.cluster.kill(*nodes)
        return nodes

    def revive(self, killed: list[Node]) -> None:
        """Starts a new replica for each that was killed, and the other nodes again."""
        for node in killed:
            if node.role == "replica":
                self._start_in_place_of(node)
        if others := [node for node in killed if node.role != "replica"]:
            self.cluster.restart(*others)
            self.cluster.wait_until_ready(*self.nodes("gateway"))

    def read_from_store(self) -> int:
        """Bytes, with those of the nodes that have gone."""
        self._note_reads(self.nodes())
        with self._lock:
            return sum(self._read.values())

    def _note_reads(self, nodes: list[Node]) -> None:
        for node in nodes:
            if node.role in ("gateway", "replica"):
                with suppress(OSError):  # It has only just started, or has just been replaced.
                    read = fetched_bytes([node], "store")
                    with self._lock:
                        self._read[node.pid] = read

    def _give_up(self, nodes: list[Node]) -> None:
        self._note_reads(nodes)
        with self._lock:
            self._replicas = [node for node in self._replicas if node not in nodes]

    def _keep_replacing(self, stop: threading.Event) -> None:
        draws = random.Random(0)
        while not stop.wait(self._every_seconds):
            with self._lock:
                old = draws.choice(self._replicas)
            self._start_in_place_of(old)
            self._give_up([old])
            old.signal(draws.choice([signal.SIGTERM, signal.SIGKILL]))

    def _start_in_place_of(self, old: Node) -> None:
        with self._lock:
            name, host = f"new-{len(self._started)}", FIRST_ADDRESS + len(self._started)
            node = replace(
                old,
                name=name,
                data_dir=old.data_dir.with_name(name),
                grpc=f"{host}:7410",
                http=f"{host}:7411",
            )
            flags = {"--name": name, "--zone": node.zone, "--data-dir": node.data_dir, "--listen": node.grpc}
            flags |= {"--http-listen": node.http, "--peer-listen": f"{host}:7412"}
            command = self._command.copy()
            for flag, value in flags.items():
                command[command.index(flag) + 1] = str(value)
            with (self.cluster.directory / f"{name}.log").open("w") as log:
                self._started.append(
                    subprocess.Popen(command, stdout=log, stderr=log, env=program.ENVIRONMENT)
                )
            self._replicas.append(replace(node, shard=None, shards=()).as_process(self._started[-1].pid))
