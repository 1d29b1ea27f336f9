"""Where a run's time went: its latency beside its events, the cores' work, and the steps of its requests."""

import re
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from datetime import datetime
from itertools import groupby, pairwise
from pathlib import Path

import numpy as np

from harness.activity import machine_seconds
from harness.cluster import Cluster, Load
from harness.process import Node
from harness.record import complete, latency_ms, read_details

BUDGET_MS = 40
_LOG_LINE = re.compile(r"[IWE](\d{4} \S+) .*?\] (.*)")
_ROUTINE = re.compile(r"takedown list|^waiting for")
_CORES = ("scan", "queued", "replica", "gateway", "etcd", "others", "idle", "stolen")
_LEGEND = """Latency is of answers, in ms. `missed` is in percent, and `scan` to `stolen` are cores.
`queued` counts the scanning threads that wait for one, and `replica` is the replicas' other work.
`others` are the load, the writers, `publish` and the controllers.
`pass` is the queries in a slice. `hedge` and `again` are percentages of frames and of requests."""
_HEAD = "     s   p50   p99   max missed " + " ".join(f"{name:>7}" for name in _CORES) + "  pass hedge again"


def _threads_seconds(node: Node, name: str) -> tuple[float, float]:
    """How long its threads of that name have run, and how long they have waited for a core."""
    ran = waited = 0
    for thread in Path(f"/proc/{node.pid}/task").glob("*"):
        with suppress(OSError):
            if (thread / "comm").read_text().strip() == name:
                own = (thread / "schedstat").read_text().split()
                ran, waited = ran + int(own[0]), waited + int(own[1])
    return ran / 1e9, waited / 1e9


@dataclass
class _Span:
    start_ns: int
    end_ns: int
    grown: Counter[str]

    def sum_of(self, prefix: str) -> float:
        return sum(n for name, n in self.grown.items() if name.startswith(prefix))

    def steps_ms(self, which: str) -> Counter[str]:
        """The mean of the requests that are `timed`, or in the `tail`."""
        prefix, count = f'genpin_{which}_step_seconds_total{{step="', self.sum_of(f"genpin_{which}_requests")
        own = {name[len(prefix) : -2]: n for name, n in self.grown.items() if name.startswith(prefix)}
        return Counter({step: 1e3 * seconds / max(count, 1) for step, seconds in own.items()})


class TimeSpent:
    """Readings of counters, each with its Unix time in nanoseconds."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._nodes = cluster, cluster.nodes()
        self._of_node: dict[Node, Counter[str]] = {}  # A killed one keeps its last.
        self._readings: list[tuple[int, Counter[str]]] = []
        self._notes: list[tuple[int, str]] = []
        self._staged_ns: list[int] = []  # the readings at which a generation was staged

    def note(self, text: str) -> None:
        self._notes.append((time.time_ns(), text))

    @contextmanager
    def watching(self) -> Iterator[None]:
        done = threading.Event()

        def watch() -> None:
            self._read()
            while not done.wait(1 - time.time() % 1):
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
        for node in self._nodes:
            own: Counter[str] = Counter()
            own.update({node.role: node.cpu_seconds()})
            if node.role == "replica":
                own.update(dict(zip(("scan", "queued"), _threads_seconds(node, "scan"))))
            if node.role != "etcd":
                with suppress(OSError):
                    own.update(node.metrics())
            if node.running():
                self._of_node[node] = own
        for own in self._of_node.values():
            reading.update(own)
        if reading['genpin_generation{state="staged"}']:
            self._staged_ns.append(now)
        self._readings.append((now, reading))

    def _events(self) -> Iterator[tuple[int, str]]:
        yield from self._notes
        for log in sorted((self._cluster.directory / "logs").glob("[cg]*.log")):
            for match in filter(None, map(_LOG_LINE.match, log.read_text().splitlines())):
                at = datetime.strptime(time.strftime("%Y") + match[1], "%Y%m%d %H:%M:%S.%f").astimezone()
                if not _ROUTINE.search(match[2]):
                    yield int(at.timestamp() * 1e9), f"{log.stem}: {match[2]}"

    def _state(self, span: _Span, events: list[tuple[int, str]], usual_uploads: float) -> str:
        """What was going on, in a few words."""
        so_far = [text for at, text in events if self._readings[0][0] <= at < span.end_ns]
        words = []
        for rollout in self._cluster.timeline.publications:
            if rollout.started_ns < span.end_ns and span.start_ns < rollout.ended_ns:
                since = " ".join(text for at, text in events if rollout.started_ns <= at < span.end_ns)
                staged = any(rollout.started_ns <= at <= span.end_ns for at in self._staged_ns)
                step = "trial" if "on live requests" in since else "loading" if staged else "publish checks"
                words.append("fence" if "committed generation" in since else step)
        if any("is killed" in text for at, text in events if span.start_ns <= at < span.end_ns):
            words.append("kill")
        elif any("is killed" in text for text in so_far):
            words.append("one down")
        if self._uploads_in(span) > 4 * usual_uploads:
            words.append("burst")
        return ", ".join(words) or "quiet"

    def _uploads_in(self, span: _Span) -> int:
        additions = self._cluster.timeline.additions
        return len({i for one in additions if span.start_ns <= one.started_ns < span.end_ns for i in one.ids})

    def _row(self, span: _Span, requests: np.ndarray) -> str:
        sent = _sent_in(span, requests)
        ms, seconds, cores = latency_ms(sent), (span.end_ns - span.start_ns) / 1e9, span.grown.copy()
        busy = sum(cores[state] for state in ("user", "nice", "system", "irq", "softirq"))
        cores["others"] = busy - cores["replica"] - cores["gateway"] - cores["etcd"]
        cores["replica"] -= cores["scan"]
        answered, hedges = complete(sent), span.grown['genpin_frames_total{reason="hedge"}']
        return (
            f"{(span.start_ns - self._readings[0][0]) / 1e9:6.0f} "
            + " ".join(
                f"{value:5.1f}"
                for value in np.percentile(ms[answered] if answered.any() else 0, (50, 99, 100))
            )
            + f" {100 * np.mean(~answered | (ms > BUDGET_MS)):6.1f} "
            + " ".join(f"{cores[name] / seconds:7.1f}" for name in _CORES)
            + f" {span.sum_of('genpin_scanned_queries') / max(1, span.sum_of('genpin_scans_total')):5.0f}"
            + f" {100 * hedges / max(1, span.sum_of('genpin_frames_total')):5.1f}"
            + f" {100 * span.sum_of('genpin_later_round') / len(sent):5.1f}"
        )

    def lines(self, load: Load, kinds: np.ndarray | None = None) -> Iterator[str]:
        """Each second with its events, then each phase. `kinds` has a name for each line of the requests."""
        requests, events = load.events(), sorted(self._events())
        seconds = [_Span(start, end, b - a) for (start, a), (end, b) in pairwise(self._readings)]
        seconds = [span for span in seconds if len(_sent_in(span, requests))]
        usual_uploads = float(np.median([self._uploads_in(span) for span in seconds]))
        yield from (_LEGEND, "", _HEAD)
        for span in seconds:
            yield f"{self._row(span, requests)} {_named(span.steps_ms('tail'), 2)}"
            yield from (f"       {text}" for at, text in events if span.start_ns <= at < span.end_ns)
        yield from ("", _HEAD)
        for state, spans in groupby(seconds, lambda span: self._state(span, events, usual_uploads)):
            yield f"{self._row(_joined(list(spans)), requests)} {state}"
        yield ""
        yield f"ms of the mean request: {_named(_joined(seconds).steps_ms('timed'))}"
        yield f"ms of the slowest 1%: {_named(_joined(seconds).steps_ms('tail'))}"
        if kinds is not None:
            yield from _by_kind(latency_ms(requests), kinds[read_details(load.record)["request"]])


def _sent_in(span: _Span, requests: np.ndarray) -> np.ndarray:
    return np.asarray(requests[(requests["sent_ns"] >= span.start_ns) & (requests["sent_ns"] < span.end_ns)])


def _joined(spans: list[_Span]) -> _Span:
    return _Span(spans[0].start_ns, spans[-1].end_ns, sum((span.grown for span in spans), Counter()))


def _named(ms: Counter[str], most: int | None = None) -> str:
    return ", ".join(f"{step} {value:.1f}" for step, value in ms.most_common(most))


def _by_kind(ms: np.ndarray, kinds: np.ndarray) -> Iterator[str]:
    slowest = ms > np.percentile(ms, 99)
    for kind in np.unique(kinds):
        own = kinds == kind
        p50, p99 = np.percentile(ms[own], (50, 99))
        share = f"{own.mean():.0%} of all and {own[slowest].mean():.0%} of the slowest 1%"
        yield f"{kind}: p50 {p50:.1f}, p99 {p99:.1f}; {share}"
