"""The best unsharded designs on the items, queries and batch that bench/scan is given."""

import os
from dataclasses import replace

from peers.designs import starting_efforts
from peers.indexes import Design
from peers.tuning import Point, Tuner
from peers.workload import COUNT, Workload

TIMED_BATCHES = 8


class Contestant:
    """One design, tuned for both targets. It keeps its index, to be timed in turns with others."""

    def __init__(self, design: Design, workload: Workload, batch: int) -> None:
        self._tuner = Tuner(design, workload, len(os.sched_getaffinity(0)))
        self._batch, self._share = batch, workload.count / COUNT
        self._points: list[Point] = []
        # The mean goes first: it is cheap, and finds the hard queries on which the floor is screened.
        for target in ("mean", "floor"):
            timed: list[Point] = []
            for start in starting_efforts(design, target):
                effort = replace(start, hits=workload.count, rescored=round(start.rescored * self._share))
                if reached := self._tuner.reach(target, effort):
                    timed.append(self._time(reached))
            # Two, since one timing on a busy machine may mislead.
            self._points += sorted(timed, key=lambda point: point.cpu_us)[:2]

    def _time(self, point: Point) -> Point:
        return self._tuner.time(point, TIMED_BATCHES * self._batch, self._batch)

    def time(self) -> list[Point]:
        """With costs scaled from a slice to the whole catalog."""
        return [replace(point, cpu_us=point.cpu_us / self._share) for point in map(self._time, self._points)]
