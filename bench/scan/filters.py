"""Measure the search alone under filters, caps and Bloom filters, in turns with plain requests.

The catalog, its index and each kind's requests.jsonl are kept under --data. Other flags go to scan_lab.
"""

import argparse
import json
import os
import subprocess
from pathlib import Path
from statistics import median

from catalogs import ROOT, SHARDS, Catalog
from main import Figures, ask, describe

from harness.selection_workload import KINDS

USERS = 1024


def total(turn: Figures) -> float:
    return turn["replicas"] + turn["planning"] + turn.get("merging", 0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("catalog", help="millions of reference items, as in 2m")
    add("--kinds", nargs="+", choices=KINDS, default=KINDS, metavar="KIND", help=f"of {', '.join(KINDS)}")
    add("--pass", dest="size", type=int, default=128, help="queries that are scanned together")
    add("--turns", type=int, default=5)
    add("--queries", type=int, default=1024, help="in a turn")
    add("--check", type=int, default=0, help="compare so many answers of each kind with brute force")
    add("--seed", type=int, default=11)
    add("--data", type=Path, default=os.environ.get("GENPIN_SCAN_DATA", ROOT / "out/scan"))
    args, lab_flags = parser.parse_known_args()
    catalog = Catalog(args.catalog, args.seed, args.data, USERS, attributes=True)
    catalog.make()
    index = catalog.directory / "index"
    if not (index / "index.json").exists():
        catalog.export.build_index(SHARDS, index)
    command: list[str | Path] = [ROOT / "build/bin/scan_lab", index, catalog.directory, *lab_flags]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as lab:

        def run(kind: str, verb: str, queries: int) -> Figures:
            print("use", catalog.of_kind(kind), file=lab.stdin)
            return ask(lab, verb, args.size, queries)

        for kind in args.kinds:
            turns = [
                [run(each, "time", args.queries) for each in ("plain", kind)] for _ in range(args.turns + 1)
            ][1:]
            ratios = [total(own) / total(plain) for plain, own in turns]
            print(f"{kind}: {median(ratios):.2f} times (worst {max(ratios):.2f})", end=" ")
            print(
                f"{median(total(plain) for plain, _ in turns):.0f} us; {describe([own for _, own in turns])}"
            )
            if args.check:
                print(f"{kind}: {json.dumps(run(kind, 'check', args.check))}", flush=True)


if __name__ == "__main__":
    main()
