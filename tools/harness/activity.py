"""What the machine did in each second of a run, to lay beside the requests' latency."""

import re
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime
from itertools import pairwise
from os import sched_getaffinity, sysconf, uname
from pathlib import Path

import numpy as np

from harness.cluster import Cluster
from harness.process import Node
from harness.record import complete, latency_ms

BUDGET_MS = 40
_STATES = ("user", "nice", "system", "idle", "disk", "irq", "softirq", "stolen")
_TAIL = 'genpin_tail_step_seconds_total{step="'
_LOG_LINE = re.compile(r"[IWE](\d{4} \S+) .*?\] (.*)")


def machine_seconds() -> Counter[str]:
    """How long the cores that this process may use have been in each state."""
    ours = {f"cpu{number}" for number in sched_getaffinity(0)}
    total: Counter[str] = Counter()
    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in ours:
            total.update({state: int(n) / sysconf("SC_CLK_TCK") for state, n in zip(_STATES, ticks)})
    return total


def stolen_share(before: Counter[str], after: Counter[str]) -> float:
    return (after["stolen"] - before["stolen"]) / max(after.total() - before.total(), 1e-9)


def processor() -> str:
    """A virtual machine may give no more of a name than the maker's."""
    facts = dict(re.findall(r"^(.*?)\s*: (.*)$", Path("/proc/cpuinfo").read_text(), re.MULTILINE))
    widths = [name for name in ("avx2", "avx512f", "amx_tile") if name in facts.get("flags", "").split()]
    details = [f"{name} {facts[name]}" for name in ("cpu family", "model") if name in facts]
    name = facts.get("model name", uname().machine)
    return f"{len(sched_getaffinity(0))} cores of {name} ({', '.join(details + widths)})"


@contextmanager
def standstills() -> Iterator[list[float]]:
    """The ms by which a thread's sleeps overran. A host that stops the machine shows no stolen time."""
    done, overruns = threading.Event(), [0.0]

    def watch() -> None:
        last = time.time()
        while not done.wait(0.005):
            last, before = time.time(), last
            overruns.append((last - before - 0.005) * 1e3)

    thread = threading.Thread(target=watch)
    thread.start()
    try:
        yield overruns
    finally:
        done.set()
        thread.join()


class Activity:
    """Readings of counters, each with its Unix time in nanoseconds."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._nodes = cluster, cluster.nodes()
        self._cpu: dict[Node, float] = {}  # A killed one keeps its last.
        self._readings: list[tuple[int, Counter[str]]] = []
        self._notes: list[tuple[int, str]] = []

    def note(self, text: str) -> None:
        self._notes.append((time.time_ns(), text))

    @contextmanager
    def watching(self) -> Iterator[None]:
        done = threading.Event()

        def watch() -> None:
            self._read()
            while not done.wait(1):
                self._read()

        thread = threading.Thread(target=watch)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()

    def _read(self) -> None:
        now, reading = time.time_ns(), machine_seconds()
        self._cpu.update({node: seconds for node in self._nodes if (seconds := node.cpu_seconds())})
        for node, seconds in self._cpu.items():
            reading.update({node.role: seconds})
        for gateway in self._cluster.nodes("gateway"):
            reading.update(gateway.metrics())
        self._readings.append((now, reading))

    def _events(self) -> Iterator[tuple[int, str]]:
        yield from self._notes
        for log in sorted((self._cluster.directory / "logs").glob("[cg]*.log")):
            for match in filter(None, map(_LOG_LINE.match, log.read_text().splitlines())):
                at = datetime.strptime(time.strftime("%Y") + match[1], "%Y%m%d %H:%M:%S.%f").astimezone()
                yield int(at.timestamp() * 1e9), f"{log.stem}: {match[2]}"

    def lines(self, requests: np.ndarray) -> Iterator[str]:
        """A row for each second, and under it what was noted, and what gateways and controllers logged."""
        yield "Latency in ms, busy cores, and the steps in which the slowest groups spent most time."
        columns = ("gateway", "replica", "nice", "idle", "stolen")
        yield "   s   p50   p99   max missed " + " ".join(f"{name:>7}" for name in columns)
        events = sorted(self._events())
        for (start, before), (end, after) in pairwise(self._readings):
            sent = requests[(requests["sent_ns"] >= start) & (requests["sent_ns"] < end)]
            if len(sent) == 0:
                continue
            ms, grown = latency_ms(sent), after - before
            tail = Counter({name[len(_TAIL) : -2]: n for name, n in grown.items() if name.startswith(_TAIL)})
            yield (
                f"{(start - self._readings[0][0]) / 1e9:4.0f} "
                + " ".join(f"{value:5.1f}" for value in np.percentile(ms, (50, 99, 100)))
                + f" {np.count_nonzero(~complete(sent) | (ms > BUDGET_MS)):6} "
                + " ".join(f"{grown[name] * 1e9 / (end - start):7.1f}" for name in columns)
                + "".join(f" {step} {n / tail.total():.0%}" for step, n in tail.most_common(2))
            )
            yield from (f"     {text}" for at, text in events if start <= at < end)
