"""What the benchmarks share: the reference workload on a local cluster, and a measured run of load."""

import argparse
import hashlib
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.activity import machine_seconds, stolen_share
from harness.cluster import Cluster, Load, local_cluster
from harness.export import Export, reference_export
from harness.program import GENPIN, ROOT, RolloutError
from harness.record import between

WARMUP_S = 2
_STARTED = time.monotonic()


def elapsed() -> float:
    return time.monotonic() - _STARTED


def say(text: str) -> None:
    print(f"[{elapsed():4.0f} s] {text}", flush=True)


def add_flags(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--items", type=int, default=2_000_000)
    parser.add_argument("--seed", default="0", help="of the workload: a number, or 'fresh' to draw one")
    parser.add_argument("--shards", type=int, default=64)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--hosts", type=int, default=4, help="replica processes, which share all copies")
    parser.add_argument("--mean-recall", type=float, help="publish with this in place of the guarantee")
    parser.add_argument("--gateways", type=int, default=1)
    parser.add_argument("--unary", action="store_true", help="unary gRPC calls in place of streams")
    parser.add_argument(
        "--rollout-timeout", type=float, default=240, help="seconds; a slower one under load is a miss"
    )
    parser.add_argument("--steal", type=int, metavar="PERCENT", help="of each core during runs; needs root")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument(
        "--out", type=Path, default=ROOT / "out", help="where data is cached and runs are kept"
    )


@contextmanager
def _stealing(percent: int | None) -> Iterator[None]:
    if not percent:
        yield
        return
    with subprocess.Popen([sys.executable, ROOT / "bench/hosts/thief.py", str(percent), "3600"]) as thief:
        try:
            yield
            if thief.poll() is not None:
                raise SystemExit("no time could be stolen; --steal needs root")
        finally:
            thief.kill()


@dataclass
class Run:
    load: Load
    summary: dict[str, Any]
    cpu_us: dict[str, float]  # for each request, by role
    failed_rollout: str  # why, if one failed
    stolen: float  # the share of the cores' time that the host kept

    @property
    def sustained(self) -> bool:
        return bool(self.summary["sustained"]) and not self.failed_rollout

    def __str__(self) -> str:
        counts = ", ".join(
            f"{self.summary[name]:,} {name}" for name in ("sent", "late", "partial", "refused")
        )
        return (
            f"{counts}; p50 {self.summary['p50_ms']:.1f} ms, p99 {self.summary['p99_ms']:.1f} ms, "
            f"worst window {self.summary['worst_window_p99_ms']:.1f} ms; {sum(self.cpu_us.values()):.0f} us"
            f"; {self.stolen:.1%} stolen"
            f"{self.failed_rollout and f'; a rollout failed: {self.failed_rollout}'}"
        )


class Benchmark:
    def __init__(self, flags: argparse.Namespace, attributes: bool = False) -> None:
        signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is brought down.
        self._flags, self._out = flags, flags.out.resolve()
        self._attributes = attributes
        self.seed = secrets.randbelow(10**9) if flags.seed == "fresh" else int(flags.seed)
        self.mean_recall: float | None = flags.mean_recall
        self.publish_flags = ["--mean-recall", flags.mean_recall] if flags.mean_recall else []
        self.rollout_timeout = ["--timeout", flags.rollout_timeout]
        say(f"Preparing {self}")
        with ThreadPoolExecutor() as pool:
            self.exports: list[Export] = list(pool.map(self._export, (1, 2)))
        # An index is kept only for the program that built it.
        self._indexes = self._out / "indexes" / hashlib.sha256(GENPIN.read_bytes()).hexdigest()[:16]
        for stale in set(self._indexes.parent.glob("*")) - {self._indexes}:
            shutil.rmtree(stale)
        for export in self.exports:
            Cluster(self._out, flags.shards, self._indexes).index(export)

    def _export(self, generation: int) -> Export:
        return reference_export(
            self._out / "data", self._flags.items, generation, self.seed, attributes=self._attributes
        )

    def __str__(self) -> str:
        flags = self._flags
        return (
            f"{flags.items:,} items, seed {self.seed}, {flags.shards} x {flags.replicas} "
            f"in {flags.hosts} processes, {flags.gateways} gateway(s), {'unary' if flags.unary else 'stream'}"
            f"{' over TLS' if flags.tls else ''}, {len(os.sched_getaffinity(0))} cores"
            f"{f', {flags.steal}% stolen' if flags.steal else ''}"
        )

    @contextmanager
    def cluster(self, smallest: bool = False) -> Iterator[Cluster]:
        """A new cluster that serves the first export. Its files stay until the next one starts.

        The `smallest` has one gateway and one replica, whatever the flags say.
        """
        flags, directory = self._flags, self._out / "cluster"
        shutil.rmtree(directory, ignore_errors=True)
        gateways, copies, hosts = (1, 1, 1) if smallest else (flags.gateways, flags.replicas, flags.hosts)
        # In narrower rows, many processes would hold more copies than were asked for.
        extra = ["--row-width", flags.shards, "--gateways", gateways, *["--tls"] * flags.tls]
        with local_cluster(
            directory, flags.shards, copies, *extra, hosts=hosts, indexes=self._indexes
        ) as cluster:
            cluster.publish(self.exports[0], *self.publish_flags)
            cluster.wait_until_ready()
            yield cluster

    def start_load(
        self, cluster: Cluster, rate: int, seconds: int, *flags: object, of: Export | None = None
    ) -> Load:
        interface = ["--unary"] * self._flags.unary
        return cluster.start_load(of or self.exports[0], rate, seconds, *interface, *flags)

    def run(
        self,
        cluster: Cluster,
        rate: int,
        seconds: float,
        during: Callable[[], object] = lambda: None,
        of: Export | None = None,
        sample: int = 10_000,
        flags: Iterable[object] = (),
    ) -> Run:
        """Sends `rate` for `seconds`, or for as long as `during` takes if that is longer."""
        load = self.start_load(cluster, rate, 3600, "--warmup", WARMUP_S, "--sample", sample, *flags, of=of)
        cluster.wait_for_traffic(load)
        time.sleep(WARMUP_S)
        cpu_before, machine_before, start_ns = cluster.cpu_seconds(), machine_seconds(), time.time_ns()
        failed_rollout = ""
        with _stealing(self._flags.steal):
            try:
                during()
            except RolloutError as error:
                failed_rollout = str(error).strip().splitlines()[-1]
            time.sleep(max(0, seconds - (time.time_ns() - start_ns) / 1e9))
        cpu_after, end_ns = cluster.cpu_seconds(), time.time_ns()
        stolen = stolen_share(machine_before, machine_seconds())
        load.stop()
        requests = max(1, len(between(load.events(), start_ns, end_ns)))
        cpu_us = {role: (cpu_after[role] - cpu_before[role]) * 1e6 / requests for role in cpu_after}
        return Run(load, load.summary(), cpu_us, failed_rollout, stolen)
