"""Measure the search alone: CPU us a query, the work done, further rounds, and recall against brute force.

With --against, another checkout takes turns with this one, on the same queries and an index of its own.
A catalog of over 10M items is scanned in 16 of its 64 shards, with the whole catalog's thresholds.
The hits of such a scan are then compared with brute force.
The kinds `main` and `fresh` are the feed's (docs/feed-workload.md), and need a reference catalog.
Other flags go to scan_lab, such as --avx2, --mean-recall 0.95, --count 1000 and --threads 8.
"""

import argparse
import hashlib
import json
import os
import shlex
import subprocess
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from statistics import mean, median

from catalogs import HARD, ROOT, SHARDS, SLICE, Catalog

from harness import selection_workload
from harness.activity import machine_seconds, processor, stolen_share
from harness.feed.workload import LINES, Feed
from harness.selection_workload import PLAIN_COUNT, count_of

KINDS = ["plain", *(kind for kind in selection_workload.KINDS if kind != "liked")]  # which needs look-ups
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


def index_of(checkout: Path, catalog: Catalog, shards: int, args: argparse.Namespace) -> Path:
    own = checkout == ROOT
    flags = shlex.split(args.build_flags) if own else []
    key = hashlib.sha256(repr([checkout, flags]).encode()).hexdigest()[:8]
    index: Path = (own and args.index) or args.indexes / f"{catalog.directory.name}-{checkout.name}-{key}"
    if len(list(index.glob("shard-*.bin"))) < shards or (own and args.rebuild):
        catalog.build_index(checkout / "build/bin/genpin", index, shards if catalog.large else SHARDS, flags)
    return index


class Search:
    """One checkout's search of a catalog. A scan_lab takes one count, so there is one for each."""

    def __init__(self, checkout: Path, catalog: Catalog, args: argparse.Namespace, stack: ExitStack) -> None:
        self.name, self._catalog, self._stack = checkout.name, catalog, stack
        self._program, self._labs = lab_of(checkout, args.data), dict[int, subprocess.Popen[str]]()
        if not self._program.exists():
            raise SystemExit(f"{self._program} is missing: run `./dev build genpin scan_lab` in {checkout}")
        shards = args.shards or (SLICE if catalog.large else SHARDS)
        self._index = index_of(checkout, catalog, shards, args)
        # A replica has 4 shards in a cluster for 40M items, and 16 on one machine.
        each = args.shards_each or (4 if catalog.large else 16)
        self._flags = ["--shards", shards, "--shards-each", each, *args.lab_flags]

    def ask(self, kind: str, verb: str, size: int, queries: int) -> Figures:
        users, count = self._catalog.of_kind(kind), count_of(kind)
        if count not in self._labs:
            own_count = ["--count", count] * (count != PLAIN_COUNT)
            command = list(map(str, [self._program, self._index, users, *own_count, *self._flags]))
            self._labs[count] = self._stack.enter_context(
                subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            )
        lab = self._labs[count]
        assert lab.stdin and lab.stdout
        if self._catalog.feed:
            print("use", users, file=lab.stdin)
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


def total(turn: Figures) -> float:
    return turn["replicas"] + turn["planning"] + turn.get("merging", 0)


def time_in_turns(searches: list[Search], kind: str, size: int, title: str, args: argparse.Namespace) -> None:
    """A kind is set beside plain requests to the last of the searches."""
    sides = [(search, kind) for search in searches] + [(searches[-1], "plain")] * (kind != "plain")
    turns = [
        [search.ask(its, "time", size, args.queries) for search, its in sides] for _ in range(args.turns + 1)
    ]
    figures = list(map(list, zip(*turns[1:])))  # The first turn warms up.
    for (search, its), own in zip(sides, figures):
        print(f"{title}, {its}, {search.name}: {describe(own)}", flush=True)
    if len(searches) > 1:
        gains = [theirs["replicas"] / ours["replicas"] for ours, theirs in zip(*figures[:2])]
        print(f"{title}, {kind}: gain {median(gains):.2f} (worst {min(gains):.2f})", flush=True)
    for search, own in zip(searches, figures) if kind != "plain" else ():
        ratios = [one["replicas"] / plain["replicas"] for one, plain in zip(own, figures[-1])]
        whole = median(total(one) / total(plain) for one, plain in zip(own, figures[-1]))
        print(
            f"{title}, {kind}, {search.name}: {median(ratios):.2f} times a plain one of {searches[-1].name} "
            f"on replicas (worst {max(ratios):.2f}), and {whole:.2f} with the gateway",
            flush=True,
        )


def measure(catalog: Catalog, args: argparse.Namespace) -> None:
    catalog.make()
    with ExitStack() as stack:
        checkouts = [ROOT, *([args.against.resolve()] if args.against else [])]
        searches = [Search(checkout, catalog, args, stack) for checkout in checkouts]
        for kind in args.kinds:
            for size in args.passes:
                time_in_turns(searches, kind, size, f"{catalog.name}, passes of {size}", args)
            for verb, queries in ("audit", args.queries * catalog.large), ("check", args.check):
                if queries:
                    found = searches[0].ask(kind, verb, 128, queries)
                    print(f"{catalog.name}, {kind}: {json.dumps(found)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("catalogs", nargs="+", help=f"millions of reference items, as in 2m or 40m; hard; or one of {HARD}")
    add("--against", type=Path, help="another checkout, in which genpin and scan_lab have been built")
    add("--kinds", nargs="+", choices=KINDS, default=["plain"], metavar="KIND", help=f"of {', '.join(KINDS)}")
    add("--lines", type=int, default=LINES, help="of the feed's file of requests")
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
    add(
        "--build-flags",
        default="",
        help="for this checkout's index build, as in --build-flags='--dealing runs'",
    )
    add("--rebuild", action="store_true", help="build this checkout's index again")
    args, lab_flags = parser.parse_known_args()
    args.lab_flags = lab_flags
    print(processor())
    for group in args.catalogs:
        for name in HARD if group == "hard" else [group]:
            catalog = Catalog(name, args.seed, args.data, args.requests)
            if args.kinds != ["plain"]:
                if not catalog.reference_items:
                    parser.error(f"{name} has no attributes, so it takes only plain requests")
                catalog = replace(
                    catalog, feed=Feed(args.data, catalog.reference_items, args.seed, args.lines)
                )
            machine = machine_seconds()
            measure(catalog, args)
            print(f"{name}: {stolen_share(machine, machine_seconds()):.1%} stolen", flush=True)


if __name__ == "__main__":
    main()
