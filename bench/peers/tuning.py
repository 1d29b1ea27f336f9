"""Finds the least effort at which an index reaches a recall target, and times it."""

import sys
import time
from bisect import bisect_left
from dataclasses import dataclass, replace

import numpy as np

from peers.indexes import Design, Effort, Index
from peers.workload import Floats, Rows, Workload

RECALL = np.float32(0.95)
LADDER = sorted({round(2 ** (step / 6)) for step in range(6 * 13 + 1)})  # steps of 12%
SUSPECTS = 100


@dataclass(frozen=True)
class Point:
    """One effort, judged on every query."""

    design: Design
    effort: Effort
    cpu_us: float
    mean_recall: float
    worst_recall: float
    share_under_floor: float

    def meets(self, target: str) -> bool:
        """`target` is "floor" (every response at 0.95) or "mean"."""
        return self.share_under_floor == 0 if target == "floor" else self.mean_recall >= 0.95


class Tuner:
    """Tunes on the very queries that are judged, which no real deployment can do.

    Recall is found on all threads, and apart from timing, which wants a quiet machine.
    """

    def __init__(self, design: Design, workload: Workload, threads: int) -> None:
        started = time.monotonic()
        self._design, self._workload = design, workload
        self._index = Index(design, workload.vectors(), threads)
        self._all = np.arange(len(workload.queries))
        self._suspects = self._all[:SUSPECTS]
        self._judged: dict[Effort, Point] = {}
        print(f"{design}: built in {time.monotonic() - started:.0f} s", file=sys.stderr)

    def _recall(self, which: Rows, effort: Effort) -> Floats:
        found = self._index.search(self._workload.queries[which], effort, self._workload.count)
        return self._workload.recall(which, found)

    def judge(self, effort: Effort) -> Point:
        """The point has no time yet."""
        if effort not in self._judged:
            recall = self._recall(self._all, effort)
            self._suspects = np.argsort(recall)[:SUSPECTS]
            figures = (recall.mean(), recall.min(), (recall < self._workload.floor).mean())
            self._judged[effort] = Point(self._design, effort, 0, *(round(float(x), 5) for x in figures))
        return self._judged[effort]

    def time(self, point: Point, queries: int, batch: int = 1000) -> Point:
        """Times the first `queries`. The size of a batch does not change its answers."""
        effort = replace(point.effort, batch=batch)
        cpu_us = self._index.cpu_us(self._workload.queries[:queries], effort)
        point = replace(point, effort=effort, cpu_us=round(cpu_us, 1))
        print(point, file=sys.stderr)
        return point

    def _may_meet(self, target: str, effort: Effort) -> bool:
        """A cheap screen, on the hardest queries so far or on a tenth of all."""
        if target == "floor":
            return bool(self._recall(self._suspects, effort).min() >= self._workload.floor)
        return bool(self._recall(self._all[::10], effort).mean() >= RECALL - 0.002)

    def reach(self, target: str, start: Effort) -> Point | None:
        """The fewest probes from `start` on that meet the target, if any do."""
        most = self._design.most_probes()
        efforts = [replace(start, probes=p) for p in LADDER if start.probes <= p < most]
        efforts.append(replace(start, probes=most))
        first = 0
        while True:
            first = bisect_left(efforts, True, first, key=lambda effort: self._may_meet(target, effort))
            if first == len(efforts):
                return None
            if (point := self.judge(efforts[first])).meets(target):
                return point
            first += 1
