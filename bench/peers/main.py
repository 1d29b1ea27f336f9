"""Measures the CPU that ScaNN and Faiss spend on one top-200 search."""

import argparse
import itertools
import re
import secrets
import sys
import time
from pathlib import Path

from harness.export import reference_directory
from harness.program import ROOT
from peers import filtered, finalists, main_job, report
from peers.alone import Contestant
from peers.designs import DESIGNS, UNSHARDED_FINALISTS
from peers.main_job import MainJob
from peers.sweep import sweep
from peers.tuning import Point
from peers.workload import load_slice, load_workload

SWEEP_RESULTS = Path(__file__).with_name("sweep.json")
PLOT = ROOT / "docs/images/peers.png"


def compare(args: argparse.Namespace) -> None:
    seed = secrets.randbelow(10**9) if args.seed == "fresh" else int(args.seed)
    flags = [f"--seed={seed}", f"--items={args.items}", f"--out={args.out}", *args.flags]
    export = reference_directory(args.out / "data", args.items, seed=seed)
    with main_job.start_preparing(flags) as preparing:
        while not export.exists():
            if preparing.poll() is not None:
                raise SystemExit("bench/run could not make the data")
            time.sleep(0.2)
        winners = report.winners(report.load(SWEEP_RESULTS))
        points = finalists.measure(winners, load_workload(export), preparing.wait)
    report.save(args.out / "peers.json", export, points)
    report.print_table(points)
    genpin = main_job.run(args.rate, flags)
    report.print_ratios(points, genpin)
    report.plot(points, genpin, args.plot)


def alone(args: argparse.Namespace) -> None:
    workload = load_slice(args.index, args.queries, args.shards)
    designs = [design for design in UNSHARDED_FINALISTS if re.search(args.only, str(design))]
    contestants = [Contestant(design, workload, args.batch) for design in designs]
    for _ in itertools.chain([""], sys.stdin if args.prompted else []):
        report.print_table([point for contestant in contestants for point in contestant.time()])
        sys.stdout.flush()


def sweep_designs(args: argparse.Namespace) -> None:
    designs = [design for design in DESIGNS if args.only in str(design)]
    points: list[Point] = []
    for more in sweep(designs, load_workload(args.export), args.jobs):
        points += more
        report.save(args.out, args.export, points)
    report.print_table(points)


def plot(args: argparse.Namespace) -> None:
    points = [point for path in args.results for point in report.load(path)]
    genpin = MainJob(*args.genpin) if args.genpin else None
    if genpin:
        report.print_ratios(points, genpin)
    report.plot(points, genpin, args.plot)


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/peers/run", description=__doc__)
    modes = parser.add_subparsers(required=True)

    mode = modes.add_parser("compare", help="time the best designs and genpin's main job on one seed")
    mode.set_defaults(run=compare)
    mode.add_argument("--rate", type=int, required=True, help="of genpin's main job")
    mode.add_argument("--seed", default="fresh", help="of the workload: a number, or 'fresh' to draw one")
    mode.add_argument("--items", type=int, default=2_000_000)
    mode.add_argument("--out", type=Path, default=ROOT / "out", help="for the data and peers.json")
    mode.add_argument("--plot", type=Path, default=PLOT)
    mode.add_argument("flags", nargs="*", help="after --, further flags for bench/run")

    mode = modes.add_parser("alone", help="time the best unsharded designs, to set beside bench/scan")
    mode.set_defaults(run=alone)
    mode.add_argument("index", type=Path, help="whose items are searched")
    mode.add_argument("queries", type=Path, help="user vectors, as raw float32")
    mode.add_argument("--shards", type=int, help="take only the items of this many, and scale the cost")
    mode.add_argument("--batch", type=int, default=128, help="queries in a call")
    mode.add_argument("--only", default="", help="designs whose name matches this")
    mode.add_argument(
        "--prompted", action="store_true", help="time again for each line of input, to take turns"
    )

    mode = modes.add_parser("filtered", help="time Faiss with an id selector, beside bench/scan --kinds")
    mode.set_defaults(
        run=lambda args: filtered.measure(args.export, args.attributes, args.files, args.queries)
    )
    mode.add_argument("export", type=Path)
    mode.add_argument("attributes", type=Path)
    mode.add_argument(
        "files", type=Path, nargs="+", help="of requests, whose filters, seen lists and counts are obeyed"
    )
    mode.add_argument("--queries", type=int, default=200, help="of each file")

    mode = modes.add_parser("sweep", help="try every design")
    mode.set_defaults(run=sweep_designs)
    mode.add_argument("export", type=Path, help="written by tools/make_export.py")
    mode.add_argument("--only", default="", help="designs whose name contains this")
    mode.add_argument("--out", type=Path, default=ROOT / "out/peers.json")
    mode.add_argument("--jobs", type=int, default=4, help="designs measured at once")

    mode = modes.add_parser("plot", help="draw cost against recall from saved results")
    mode.set_defaults(run=plot)
    mode.add_argument("results", type=Path, nargs="+")
    mode.add_argument("--genpin", type=float, nargs=3, metavar=("CPU_US", "MEAN", "WORST"))
    mode.add_argument("--plot", type=Path, default=PLOT)

    args = parser.parse_args()
    args.run(args)


if __name__ == "__main__":
    main()
