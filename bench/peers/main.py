"""Measures the CPU that ScaNN and Faiss spend on one top-200 search."""

import argparse
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import replace
from pathlib import Path

from peers import report
from peers.designs import BATCHES, DESIGNS, starting_efforts
from peers.indexes import Design, Effort
from peers.tuning import Point, Tuner
from peers.workload import Workload, load_workload

SWEEP_RESULTS = Path(__file__).with_name("sweep.json")
QUERIES = 10_000


def try_batches(tuner: Tuner, point: Point | None) -> None:
    if point:
        for batch in BATCHES:
            tuner.measure(replace(point.effort, batch=batch))


def trace_curve(tuner: Tuner, point: Point | None) -> None:
    """Fills the plot between the two targets, with less effort than the floor's `point`."""
    if point:
        for divisor in (2, 4, 8):
            probes = max(1, point.effort.probes // divisor)
            rescored = max(point.effort.hits, round(point.effort.rescored / divisor**0.5))
            tuner.measure(replace(point.effort, probes=probes, rescored=rescored))


def sweep(design: Design, workload: Workload, threads: int) -> list[Point]:
    tuner = Tuner(design, workload, threads)
    for target in ("mean", "floor"):
        best: Point | None = None
        for start in starting_efforts(design, target):
            point = tuner.reach(target, start)
            if best and point and point.cpu_us > 1.05 * best.cpu_us:
                break  # re-scoring more no longer pays
            best = min(filter(None, (best, point)), key=lambda p: p.cpu_us, default=None)
        try_batches(tuner, best)
    return tuner.points


def repeat(design: Design, workload: Workload, threads: int) -> list[Point]:
    """Tunes the probes again, as the data may differ, around the sweep's other settings."""
    tuner = Tuner(design, workload, threads)
    for (target, _, _), point in reversed(report.winners(report.load(SWEEP_RESULTS)).items()):
        if point.design == design:
            best = tuner.reach(target, Effort(1, point.effort.hits, point.effort.rescored))
            if best is None:
                best = tuner.reach(target, Effort(1, point.effort.hits, 2 * point.effort.rescored))
            try_batches(tuner, best)
            if target == "floor":
                trace_curve(tuner, best)
    return tuner.points


def measure(args: argparse.Namespace) -> None:
    if args.mode == "sweep":
        task, designs = sweep, [design for design in DESIGNS if args.only in str(design)]
    else:
        winners = report.winners(report.load(SWEEP_RESULTS)).values()
        task, designs = repeat, list(dict.fromkeys(point.design for point in winners))
    workload = load_workload(args.export, QUERIES)
    cores = len(os.sched_getaffinity(0))
    jobs = min(args.jobs, cores, len(designs))
    # Read by the workers' OpenBLAS at import. Its spinning threads would be charged to the peer.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    points: list[Point] = []
    with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn")) as pool:
        for done in as_completed(pool.submit(task, d, workload, cores // jobs) for d in designs):
            points += done.result()
            report.save(args.out, args.export, points)
    report.print_table(points)


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/peers/run", description=__doc__)
    modes = parser.add_subparsers(dest="mode", required=True)
    sweep_mode = modes.add_parser("sweep", help="try every design")
    sweep_mode.add_argument("--only", default="", help="designs whose name contains this")
    for mode in (sweep_mode, modes.add_parser("quick", help="repeat the sweep's winners")):
        mode.add_argument("export", type=Path, help="written by tools/make_export.py")
        mode.add_argument("--out", type=Path, default=Path("out/peers.json"))
        mode.add_argument("--jobs", type=int, default=4, help="designs measured at once")
    plot = modes.add_parser("plot", help="draw cost against recall")
    plot.add_argument("results", type=Path, nargs="+")
    plot.add_argument("--genpin", type=float, nargs=3, metavar=("CPU_US", "MEAN", "WORST"))
    plot.add_argument("--out", type=Path, default=Path("docs/images/peers.png"))
    args = parser.parse_args()
    args.out.parent.mkdir(parents=True, exist_ok=True)
    if args.mode == "plot":
        report.plot([p for path in args.results for p in report.load(path)], args.genpin, args.out)
    else:
        measure(args)


if __name__ == "__main__":
    main()
