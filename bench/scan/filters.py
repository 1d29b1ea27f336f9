"""Measure the search alone under filters, caps and Bloom filters, in turns with plain requests.

INDEX is of the catalog, with --attributes. Each file holds requests as `genpin load` reads them, and the
first is the yardstick. Other flags go to scan_lab.
"""

import argparse
import json
import os
import subprocess
from pathlib import Path
from statistics import median

from catalogs import ROOT, Catalog
from main import Figures, ask, describe


def total(turn: Figures) -> float:
    return turn["replicas"] + turn["planning"] + turn.get("merging", 0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("catalog", help="as for bench/scan/run, such as 2m")
    add("index", type=Path)
    add("files", type=Path, nargs="+")
    add("--pass", dest="size", type=int, default=128, help="queries that are scanned together")
    add("--turns", type=int, default=5)
    add("--queries", type=int, default=1024, help="in a turn")
    add("--check", type=int, default=0, help="compare so many answers of each file with brute force")
    add("--seed", type=int, default=11)
    add("--data", type=Path, default=os.environ.get("GENPIN_SCAN_DATA", ROOT / "out/scan"))
    args, lab_flags = parser.parse_known_args()
    catalog = Catalog(args.catalog, args.seed, args.data, 40_000)
    catalog.make()
    command = [ROOT / "build/bin/scan_lab", args.index, catalog.directory, *lab_flags]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as lab:

        def run(file: Path, verb: str, queries: int) -> Figures:
            print("use", catalog.embed_file(file), file=lab.stdin)
            return ask(lab, verb, args.size, queries)

        for file in args.files[1:]:
            turns = [
                [run(each, "time", args.queries) for each in (args.files[0], file)]
                for _ in range(args.turns + 1)
            ][1:]
            ratios = [total(own) / total(plain) for plain, own in turns]
            print(f"{file.stem}: {median(ratios):.2f} times (worst {max(ratios):.2f})", end=" ")
            print(
                f"{median(total(plain) for plain, _ in turns):.0f} us; {describe([own for _, own in turns])}"
            )
            if args.check:
                print(f"{file.stem}: {json.dumps(run(file, 'check', args.check))}", flush=True)


if __name__ == "__main__":
    main()
