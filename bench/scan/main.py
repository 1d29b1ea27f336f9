"""Measure the search alone: CPU us a query, the work done, further rounds, and recall against brute force.

With --against, another checkout takes turns with this one, on the same queries and an index of its own.
A catalog of over 10M items is scanned in 16 of its 64 shards, with the whole catalog's thresholds.
The hits of such a scan are then compared with brute force.
Other flags go to scan_lab, such as --avx2, --mean-recall 0.95, --count 1000 and --threads 8.
"""

import argparse
import json
import os
import re
import subprocess
from contextlib import ExitStack
from pathlib import Path
from statistics import mean, median

from catalogs import HARD, ROOT, SHARDS, SLICE, Catalog

Figures = dict[str, float]
COUNTS = ("rotations", "looks", "lines", "sweeps", "sieved", "rows", "exact")
# The last four are the causes of further rounds, in percent.
TALLIES = ("extra_depth", "strict_percent", "few_hits", "limit", "tally", "depth")


def lab_of(checkout: Path, builds: Path) -> Path:
    """A release from before this benchmark gets it compiled with its sources."""
    if (checkout / "bench/scan").exists():
        return checkout / "build/bin/scan_lab"
    build = builds / f"build-{checkout.name}"
    if not (build / "build.ninja").exists():
        env = os.environ["GENPIN_ENV"]
        gcc = f"{env}/bin/{os.uname().machine}-conda-linux-gnu"
        settings = {"PREFIX_PATH": env, "C_COMPILER": f"{gcc}-gcc", "CXX_COMPILER": f"{gcc}-g++"}
        settings["PROJECT_genpin_INCLUDE"] = f"{ROOT}/bench/scan/into_checkout.cmake"
        flags = [f"-DCMAKE_{name}={value}" for name, value in settings.items()]
        subprocess.run(["cmake", "-S", checkout, "-B", build, "-G", "Ninja", *flags], check=True, stdout=2)
    subprocess.run(["cmake", "--build", build, "--target", "scan_lab"], check=True, stdout=2)
    return build / "bin/scan_lab"


def start_lab(checkout: Path, catalog: Catalog, args: argparse.Namespace) -> subprocess.Popen[str]:
    shards = args.shards or (SLICE if catalog.large else SHARDS)
    own = checkout == ROOT
    index = (own and args.index) or args.indexes / f"{catalog.directory.name}-{checkout.name}"
    if len(list(index.glob("shard-*.bin"))) < shards or (own and args.rebuild):
        catalog.build_index(checkout / "build/bin/genpin", index, shards if catalog.large else SHARDS)
    # A replica has 4 shards in a cluster for 40M items, and 16 on one machine.
    layout = ["--shards", shards, "--shards-each", args.shards_each or (4 if catalog.large else 16)]
    command = [lab_of(checkout, args.data), index, catalog.directory, *layout, *args.lab_flags]
    return subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def ask(lab: subprocess.Popen[str], verb: str, size: int, queries: int) -> Figures:
    assert lab.stdin and lab.stdout
    print(verb, size, queries, file=lab.stdin, flush=True)
    return dict(json.loads(lab.stdout.readline()))


def describe(turns: list[Figures]) -> str:
    def column(name: str) -> list[float]:
        return [turn.get(name, 0) for turn in turns]

    text = f"replicas {median(column('replicas')):.0f} us (worst {max(column('replicas')):.0f}"
    text += f", preparing {median(column('preparing')):.0f}), planning {median(column('planning')):.1f}"
    if "merging" in turns[0]:
        text += f", merging {median(column('merging')):.1f}, again {mean(column('again_percent')):.2f}%"
    counts = [f"{mean(column(name)):.0f} {name}" for name in COUNTS]
    counts += [f"{name} {mean(column(name)):.2f}" for name in TALLIES if any(column(name))]
    return f"{text}; {', '.join(counts)}"


def measure(catalog: Catalog, args: argparse.Namespace) -> None:
    catalog.make()
    with ExitStack() as stack:
        checkouts = [ROOT, *([args.against.resolve()] if args.against else [])]
        labs = [stack.enter_context(start_lab(checkout, catalog, args)) for checkout in checkouts]
        for size in args.passes:
            # The first turn warms up.
            turns = [[ask(lab, "time", size, args.queries) for lab in labs] for _ in range(args.turns + 1)][
                1:
            ]
            title = f"{catalog.name}, passes of {size}"
            for side, checkout in enumerate(checkouts):
                print(f"{title}, {checkout.name}: {describe([turn[side] for turn in turns])}", flush=True)
            if args.against:
                gains = [theirs["replicas"] / ours["replicas"] for ours, theirs in turns]
                print(f"{title}: gain {median(gains):.2f} (worst {min(gains):.2f})", flush=True)
        if catalog.large:
            print(f"{catalog.name}: {json.dumps(ask(labs[0], 'audit', 128, args.queries))}", flush=True)
        if args.check:
            print(f"{catalog.name}: {json.dumps(ask(labs[0], 'check', 128, args.check))}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("catalogs", nargs="+", help=f"millions of reference items, as in 2m or 40m; hard; or one of {HARD}")
    add("--against", type=Path, help="another checkout, which has been built")
    add("--passes", type=int, nargs="*", default=[128], help="queries that are scanned together")
    add("--turns", type=int, default=5)
    add("--queries", type=int, default=2048, help="in a turn")
    add("--check", type=int, default=0, help="compare so many answers with brute force")
    add("--shards", type=int, help="scan only so many; a check counts the others as lost")
    add("--shards-each", type=int, help="shards of a replica, which prepares each query once for them")
    add("--seed", type=int, default=11)
    add("--requests", type=int, default=40_000, help="distinct queries of a new catalog")
    add("--data", type=Path, default=os.environ.get("GENPIN_SCAN_DATA", ROOT / "out/scan"))
    add("--indexes", type=Path, default=os.environ.get("GENPIN_SCAN_INDEXES", ROOT / "out/scan"))
    add("--index", type=Path, help="this checkout's index of the one catalog")
    add("--rebuild", action="store_true", help="build this checkout's index again")
    args, lab_flags = parser.parse_known_args()
    args.lab_flags = lab_flags
    processor = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    print(f"{len(os.sched_getaffinity(0))} cores of {processor[1] if processor else os.uname().machine}")
    for group in args.catalogs:
        for name in HARD if group == "hard" else [group]:
            measure(Catalog(name, args.seed, args.data, args.requests), args)


if __name__ == "__main__":
    main()
