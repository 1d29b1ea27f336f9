"""Print what boosts cost in scan_lab, over the same requests without them. See journal/boosts.md.

INDEX and REQUESTS are what `bench/scan/run` leaves for the feed's kind `main`. Other flags go to
scan_lab, such as `--avx2 --shards 4 --shards-each 4`.
"""

import argparse
import json
import subprocess
import tempfile
from itertools import islice
from pathlib import Path
from statistics import median
from typing import Any

import numpy as np

NOW, DAY, DIM, QUERIES, TURNS = 1_800_000_000, 86_400, 128, 128, 3
QUALITY = {"weight": 0.1, "attribute": "quality"}
FRESH = {"weight": 0.1, "attribute": "uploaded", "origin": NOW, "half_life": DAY}
KINDS: dict[str, list[dict[str, Any]]] = {
    "none": [],
    "quality": [QUALITY],
    "a day": [FRESH],
    "a week": [FRESH | {"half_life": 7 * DAY}],
    "both": [QUALITY, FRESH],
    "strong": [QUALITY | {"weight": 0.5}],
    "against length": [{"weight": -0.002, "attribute": "seconds"}],
    "for length": [{"weight": 0.001, "attribute": "seconds"}],
}


def write_requests(source: Path, out: Path, boosts: list[dict[str, Any]], plain: bool) -> None:
    out.mkdir()
    np.fromfile(source / "requests.f32", np.float32, QUERIES * DIM).tofile(out / "requests.f32")
    (out / "histories.f32").symlink_to(source / "histories.f32")
    if plain:
        np.zeros(QUERIES, np.int64).tofile(out / "exclusions.i64")
    else:
        (out / "exclusions.i64").symlink_to(source / "exclusions.i64")
    kept = () if plain else ("filter", "cap", "exclude_bloom")
    with (source / "requests.jsonl").open() as lines:
        requests = [json.loads(line) for line in islice(lines, QUERIES)]
    boosted = [{name: own[name] for name in kept if name in own} | {"boosts": boosts} for own in requests]
    (out / "requests.jsonl").write_text("\n".join(map(json.dumps, boosted)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("index")
    parser.add_argument("requests", type=Path)
    parser.add_argument("--plain", action="store_true", help="200 items, with no filter, cap or exclusions")
    args, flags = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as scratch:
        folders = {kind: Path(scratch, str(number)) for number, kind in enumerate(KINDS)}
        for kind, folder in folders.items():
            write_requests(args.requests.resolve(), folder, KINDS[kind], args.plain)
        command = ["build/bin/scan_lab", args.index, folders["none"], "--threads", "1", *flags]
        command += ["--count", "200" if args.plain else "1000"]
        costs: dict[str, list[float]] = {kind: [] for kind in KINDS}
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as lab:
            assert lab.stdout is not None
            for _ in range(TURNS):
                for kind, folder in folders.items():
                    print(f"use {folder}\ntime 32 {QUERIES}", file=lab.stdin, flush=True)
                    spent = json.loads(lab.stdout.readline())
                    costs[kind].append(spent["replicas"] + spent["planning"] + spent.get("merging", 0))
    for kind, turns in costs.items():
        ratios = np.divide(turns, costs["none"])
        print(f"{kind:15} {median(turns):8.0f} us  {median(ratios):.2f} (worst {max(ratios):.2f})")


if __name__ == "__main__":
    main()
