"""What the benchmarks share: a workload on a local cluster, and a measured run of load."""

import argparse
import hashlib
import secrets
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from genpin import Writer
from harness.activity import machine_seconds, processor, stolen_share
from harness.cluster import Cluster, Load, local_cluster
from harness.export import Export, partition_flags, reference_export
from harness.feed.figures import FeedFigures
from harness.feed.workload import LINES, Feed
from harness.feed.writers import Writers
from harness.program import GENPIN, OWN_BUILD, ROOT, RolloutError
from harness.record import between
from harness.transformer import with_transformer

WARMUP_S = 2
OVERLOAD = 1.25  # At the peak, so many times as many requests are sent as are answered.
_PEAK_TRIES = 8
_STARTED = time.monotonic()


def elapsed() -> float:
    return time.monotonic() - _STARTED


def say(text: str) -> None:
    print(f"[{elapsed():4.0f} s] {text}", flush=True)


def add_flags(parser: argparse.ArgumentParser, feed: bool = False) -> None:
    parser.epilog = "GENPIN names another build for the cluster. The load always comes from this checkout's."
    parser.set_defaults(feed=False)
    if feed:
        parser.add_argument("--feed", action="store_true", help="feed traffic, in place of plain requests")
        parser.add_argument("--lines", type=int, default=LINES, help="of the feed's file of requests")
        parser.add_argument(
            "--aged", type=int, default=0, metavar="MINUTES", help="of the feed's writes before"
        )
        parser.add_argument(
            "--partition-by",
            default="",
            help="for a feed's index, if the program can; `language` pays at 40M",
        )
    parser.add_argument("--items", type=int, default=2_000_000)
    parser.add_argument("--seed", default="0", help="of the workload: a number, or 'fresh' to draw one")
    parser.add_argument("--shards", type=int, default=64)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--hosts", type=int, default=4, help="replica processes, which share all copies")
    parser.add_argument("--mean-recall", type=float, help="publish with this in place of the guarantee")
    parser.add_argument("--transformer", action="store_true", help="a tower of 200 MFLOP a request")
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
    cpu_us: dict[str, float]  # for each answer, by role
    answers_a_second: float
    failure: str  # of a rollout or a write
    stolen: float  # the share of the cores' time that the host kept
    feed: FeedFigures | None

    @property
    def sustained(self) -> bool:
        return bool(self.summary["sustained"]) and not self.failure and (self.feed is None or self.feed.met)

    def __str__(self) -> str:
        counts = ", ".join(
            f"{self.summary[name]:,} {name}" for name in ("sent", "late", "partial", "refused")
        )
        return (
            f"{counts}; p50 {self.summary['p50_ms']:.1f} ms, p99 {self.summary['p99_ms']:.1f} ms, "
            f"worst window {self.summary['worst_window_p99_ms']:.1f} ms; {sum(self.cpu_us.values()):.0f} us"
            f"; {self.stolen:.1%} stolen"
            f"{self.failure and f'; {self.failure}'}"
        )


class Benchmark:
    def __init__(self, flags: argparse.Namespace) -> None:
        signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is brought down.
        self._flags, self._out = flags, flags.out.resolve()
        self.seed = secrets.randbelow(10**9) if flags.seed == "fresh" else int(flags.seed)
        self.mean_recall: float | None = flags.mean_recall
        self.publish_flags = ["--mean-recall", flags.mean_recall] if flags.mean_recall else []
        self.rollout_timeout = ["--timeout", flags.rollout_timeout]
        self.feed: Feed | None = None
        if flags.feed:
            self.feed = Feed(self._out / "data", flags.items, self.seed, flags.lines, 60 * flags.aged)
        self._writers: Writers | None = None
        self._build_flags = partition_flags(flags.partition_by) if self.feed else []
        say(f"Preparing {self}")
        with ThreadPoolExecutor() as pool:
            self.exports: list[Export] = (
                self.feed.exports if self.feed else list(pool.map(self._export, (1, 2)))
            )
        if flags.transformer:
            self.exports = list(map(with_transformer, self.exports))
        # An index serves only the program that built it. Those of two are kept, which may take turns.
        maker = hashlib.sha256(GENPIN.read_bytes() + " ".join(self._build_flags).encode())
        self._indexes = self._out / "indexes" / maker.hexdigest()[:16]
        others = set(self._indexes.parent.glob("*")) - {self._indexes}
        for stale in sorted(others, key=lambda path: path.stat().st_mtime)[:-1]:
            shutil.rmtree(stale)
        for export in self.exports:
            Cluster(self._out, flags.shards, self._indexes).index(export, *self._build_flags)
        self._indexes.touch()
        say("The data and the indexes are ready")

    def _export(self, generation: int) -> Export:
        return reference_export(self._out / "data", self._flags.items, generation, self.seed)

    def __str__(self) -> str:
        flags = self._flags
        return (
            f"{'feed traffic' if self.feed else 'plain requests'}"
            f"{f' after {flags.aged} minutes of writes' if self.feed and flags.aged else ''}, "
            f"{flags.items:,} items, seed {self.seed}, {flags.shards} x {flags.replicas} "
            f"in {flags.hosts} processes, {flags.gateways} gateway(s), {'unary' if flags.unary else 'stream'}"
            f"{' over TLS' if flags.tls else ''}, {processor()}"
            f"{f', in parts by {flags.partition_by}' if self._build_flags else ''}"
            f"{', with a transformer' if flags.transformer else ''}"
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
            cluster.load_build = OWN_BUILD
            cluster.publish(self.exports[0], *self.publish_flags)
            cluster.wait_until_ready()
            yield cluster

    @contextmanager
    def writes(self, cluster: Cluster) -> Iterator[None]:
        """The feed's, once in a cluster's life. Plain requests have none."""
        if self.feed is None:
            yield
            return
        target = ["--cluster", str(cluster.directory)]
        with Writer.local(cluster.directory, unsealed=True) as writer:
            self._writers = Writers(self.feed, writer, target, cluster.timeline, cluster.directory)
            with self._writers.running():
                yield
            say(f"  {self._writers}")
            self._writers = None

    def failed_writes(self) -> list[str]:
        """Why each has failed, of the writes that are going on."""
        return self._writers.failures.copy() if self._writers else []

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
        flags: Sequence[object] = (),
    ) -> Run:
        """Sends `rate` for `seconds`, or for as long as `during` takes if that is longer."""
        load = self.start_load(cluster, rate, 3600, "--warmup", WARMUP_S, "--sample", sample, *flags, of=of)
        cluster.wait_for_traffic(load)
        time.sleep(WARMUP_S)
        cpu_before, machine_before, start_ns = cluster.cpu_seconds(), machine_seconds(), time.time_ns()
        failures, earlier = [], len(self.failed_writes())
        with _stealing(self._flags.steal):
            try:
                during()
            except RolloutError as error:
                failures.append(f"a rollout failed: {str(error).strip().splitlines()[-1]}")
            time.sleep(max(0, seconds - (time.time_ns() - start_ns) / 1e9))
        cpu_after, end_ns = cluster.cpu_seconds(), time.time_ns()
        stolen = stolen_share(machine_before, machine_seconds())
        load.stop()
        answers = max(1, int((between(load.events(), start_ns, end_ns)["code"] == 0).sum()))
        cpu_us = {role: (cpu_after[role] - cpu_before[role]) * 1e6 / answers for role in cpu_after}
        failures += [f"a write failed: {why}" for why in self.failed_writes()[earlier:][:1]]
        feed = None
        if self.feed and "--requests" not in flags:
            feed = FeedFigures.of(load.record, self.feed.plan, cluster.timeline.snapshot())
        rate_answered = 1e9 * answers / (end_ns - start_ns)
        return Run(load, load.summary(), cpu_us, rate_answered, "; ".join(failures), stolen, feed)

    def peak(self, cluster: Cluster, guess: float, seconds: int, flags: Sequence[object] = ()) -> Run:
        """A run under slight overload. With less, spare time goes into shorter passes."""
        for _ in range(_PEAK_TRIES):
            offered = round(OVERLOAD * guess)
            run = self.run(cluster, offered, seconds, sample=20, flags=flags)
            answered = float(run.summary["complete"] / max(1, run.summary["sent"]))
            if 1 / OVERLOAD**2 < answered < 0.99:
                break
            guess = offered * (OVERLOAD if answered >= 0.99 else max(answered, 0.25))
        else:
            say(f"no steady peak was found, and the last try had {answered:.0%} of {offered:,}/s answered")
        return run
