"""One process of a local cluster, as cluster.json lists it."""

import contextlib
import json
import os
import signal
import ssl
import urllib.error
import urllib.request
from dataclasses import dataclass, replace
from functools import cache
from pathlib import Path
from typing import Any

from harness.program import wait_until


@cache
def _opener(authority: Path | None) -> urllib.request.OpenerDirector:
    """Goes through no proxy."""
    https = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=authority))
    return urllib.request.build_opener(urllib.request.ProxyHandler({}), https)


@dataclass(frozen=True)
class Node:
    """A snapshot: after a restart, ask the cluster again for the new pid."""

    name: str
    role: str
    pid: int
    data_dir: Path
    shard: int | None  # if it has exactly one
    shards: tuple[int, ...]
    zone: str | None
    grpc: str | None
    http: str | None
    authority: Path | None  # the certificate to trust, if the cluster uses TLS
    started: str  # the clock tick, which tells the process from a later one with its pid

    @staticmethod
    def from_json(entry: dict[str, Any], authority: Path | None) -> "Node":
        optional: dict[str, Any] = {key: entry.get(key) for key in ("shard", "zone", "grpc", "http")}
        optional["shards"] = tuple(entry.get("shards", ()))
        optional["started"] = entry.get("started", "").rpartition("/")[2]
        data_dir = Path(entry["data_dir"])
        return Node(entry["name"], entry["role"], entry["pid"], data_dir, authority=authority, **optional)

    def as_process(self, pid: int) -> "Node":
        """The same node, run by a child of ours."""
        return replace(self, pid=pid, started=self._stat(Path(f"/proc/{pid}"))[19])

    def _stat(self, thread: Path | None = None) -> list[str]:
        """The fields of /proc/PID/stat from the state on, or none if the process is gone."""
        try:
            return ((thread or Path(f"/proc/{self.pid}")) / "stat").read_text().rpartition(")")[2].split()
        except (FileNotFoundError, ProcessLookupError):
            return []

    def running(self) -> bool:
        """A zombie whose other threads have ended holds no port or file, and counts as gone."""
        stat = self._stat()
        return bool(stat) and stat[19] == self.started and not (stat[0] == "Z" and stat[17] == "1")

    def family(self) -> list[int]:
        """Its process, and those that hold and run its towers, parents first."""
        pids = [self.pid]
        for pid in pids:
            for children in Path(f"/proc/{pid}/task").glob("*/children"):
                with contextlib.suppress(OSError):
                    pids += map(int, children.read_text().split())
        return pids

    def cpu_seconds(self) -> float:
        """With its children's, living and ended."""
        stats = [self._stat(Path(f"/proc/{pid}")) for pid in self.family()]
        return sum(int(ticks) for stat in stats for ticks in stat[11:15]) / os.sysconf("SC_CLK_TCK")

    def memory(self) -> int:
        """The bytes of its family that the kernel cannot take back, with shared pages counted once."""
        total = 0
        for pid in self.family():
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):  # It has ended.
                lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()[1:]
                kib = {name: int(size) for name, size, _ in map(str.split, lines)}
                total += kib.get("Pss_Anon:", 0) - kib.get("LazyFree:", 0)
        return total << 10

    def command(self) -> list[str]:
        return Path(f"/proc/{self.pid}/cmdline").read_text().split("\0")[:-1]

    def signal(self, number: signal.Signals) -> None:
        if self.running():
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def stopped(self) -> bool:
        """Whether no thread runs. On a busy machine, threads go on for a while after SIGSTOP."""
        return all(
            self._stat(task)[:1] in ([], ["T"], ["Z"]) for task in Path(f"/proc/{self.pid}/task").glob("*")
        )

    def wait_for_exit(self) -> None:
        wait_until(lambda: not self.running(), f"{self.name} to exit")

    def fetch(self, path: str, body: bytes | None = None) -> tuple[int, str]:
        """The status and text of a GET, or of a POST if there is a body."""
        request = urllib.request.Request(
            f"{'https' if self.authority else 'http'}://{self.http}{path}",
            body,
            {"Content-Type": "application/json"},
        )
        try:
            with _opener(self.authority).open(request, timeout=30) as reply:
                return reply.status, reply.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    def ready(self) -> bool:
        try:
            return self.fetch("/readyz")[0] == 200
        except OSError:
            return False

    def wait_until_ready(self) -> None:
        try:
            wait_until(self.ready, f"{self.name} to be ready")
        except TimeoutError as error:
            raise TimeoutError(
                f"{error}: {self.fetch('/readyz') if self.running() else 'it has ended'}"
            ) from None

    def metrics(self) -> dict[str, float]:
        """Each sample of /metrics, keyed by its name and labels as printed."""
        lines = self.fetch("/metrics")[1].splitlines()
        samples = (line.rpartition(" ") for line in lines if line and not line.startswith("#"))
        return {name: float(value) for name, _, value in samples}

    def total(self, metric: str) -> float:
        """The sum of a metric over its labels."""
        return sum(value for name, value in self.metrics().items() if name.partition("{")[0] == metric)

    def query(self, request: dict[str, Any]) -> tuple[int, dict[str, Any]]:
        """The HTTP status and proto3 JSON of a gateway's reply."""
        status, text = self.fetch("/v1/candidates", json.dumps(request).encode())
        return status, json.loads(text)
