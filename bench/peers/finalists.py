"""Tunes the sweep's winning designs again for other data, and times them once the machine is quiet."""

import multiprocessing
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from threading import Barrier, BrokenBarrierError

from peers.indexes import Design, Effort
from peers.tuning import Point, Tuner
from peers.workers import process_pool
from peers.workload import Workload

DEPTHS = (1, 1.5, 0.7)  # of re-scoring, as multiples of the sweep's best
TIMED_QUERIES = 2000
BATCHES = (250, 1000, 2000)


def _reach(tuner: Tuner, target: str, known: Effort) -> list[Point]:
    """The fewest probes that meet the target, for several depths of re-scoring."""

    def at(depth: float) -> Point | None:
        return tuner.reach(target, Effort(1, known.hits, max(known.hits, round(known.rescored * depth))))

    return list(filter(None, map(at, DEPTHS))) or list(filter(None, map(at, (2.5, 4))))


def _between_targets(tuner: Tuner, floor: Effort) -> list[Point]:
    """Fills the plot, with less effort than the floor takes."""
    return [
        tuner.judge(
            replace(
                floor,
                probes=max(1, floor.probes // divisor),
                rescored=max(floor.hits, round(floor.rescored / divisor**0.5)),
            )
        )
        for divisor in (2, 4, 8)
    ]


def _measure(
    design: Design, known: dict[str, Effort], workload: Workload, threads: int, quiet: Barrier
) -> list[Point]:
    tuner = Tuner(design, workload, threads)
    # The mean goes first: it is cheap, and finds the hard queries on which the floor is screened.
    reached = {target: _reach(tuner, target, known[target]) for target in sorted(known, reverse=True)}
    between = _between_targets(tuner, reached["floor"][0].effort) if reached.get("floor") else []
    try:
        quiet.wait()
    except BrokenBarrierError:
        return []  # Whoever broke it reports why.
    points = [tuner.time(point, TIMED_QUERIES // 2) for point in between]
    for candidates in filter(None, reached.values()):
        timed = [tuner.time(point, TIMED_QUERIES // 2) for point in candidates]
        best = min(timed, key=lambda point: point.cpu_us)
        points += timed + [tuner.time(best, TIMED_QUERIES, batch) for batch in BATCHES]
    return points


def measure(
    winners: dict[tuple[str, int, str], Point], workload: Workload, wait_for_others: Callable[[], object]
) -> list[Point]:
    """No timing starts before all designs are tuned and `wait_for_others` has returned."""
    known: dict[Design, dict[str, Effort]] = {}
    for (target, _, _), point in winners.items():
        known.setdefault(point.design, {})[target] = point.effort
    pool, threads = process_pool(len(known))
    with multiprocessing.get_context("spawn").Manager() as manager, pool:
        quiet = manager.Barrier(len(known) + 1)
        jobs = [pool.submit(_measure, *entry, workload, threads, quiet) for entry in known.items()]
        for job in jobs:
            job.add_done_callback(lambda done: quiet.abort() if done.exception() else None)
        wait_for_others()
        with suppress(BrokenBarrierError):
            quiet.wait()
        return [point for job in jobs for point in job.result()]
