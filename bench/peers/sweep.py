"""Tries every design and depth of re-scoring, to find those that are worth comparing with."""

from collections.abc import Iterator
from concurrent.futures import as_completed

from peers.designs import starting_efforts
from peers.indexes import Design
from peers.tuning import Point, Tuner
from peers.workers import process_pool
from peers.workload import QUERIES, Workload

BATCHES = (250, 10_000)  # tried at each design's best settings, besides the usual 1,000


def _sweep_one(design: Design, workload: Workload, threads: int) -> list[Point]:
    tuner, points = Tuner(design, workload, threads), []
    for target in ("mean", "floor"):
        best: Point | None = None
        for start in starting_efforts(design, target):
            if reached := tuner.reach(target, start):
                points.append(point := tuner.time(reached, QUERIES))
                if best and point.cpu_us > 1.05 * best.cpu_us:
                    break  # re-scoring more no longer pays
                best = min(best or point, point, key=lambda p: p.cpu_us)
        if best:
            points += [tuner.time(best, QUERIES, batch) for batch in BATCHES]
    return points


def sweep(designs: list[Design], workload: Workload, jobs: int) -> Iterator[list[Point]]:
    """Yields each design's points as it ends."""
    pool, threads = process_pool(min(jobs, len(designs)))
    with pool:
        for done in as_completed(pool.submit(_sweep_one, design, workload, threads) for design in designs):
            yield done.result()
