#!/usr/bin/env python3
"""Plants one bug at a time in a copy of the search, and prints the first test that catches it.

    ./dev run python experiments/guarantee/plant_bugs.py SCRATCH_DIRECTORY

Exits with 1 if one goes unseen, or its line is no longer in the source.
"""

import argparse
import re
import shutil
import subprocess
from pathlib import Path

from harness.program import ROOT

# A name, a file in src/search, and what to replace there.
BUGS = [
    ("a shared seed", "format/description.cc", "seed = index.seed()", "seed = 7"),
    ("a fixed seed for builds", "build/build.h", "RealEnvironment().Random()", "7"),
    ("bars one too low", "signatures/bars.cc", "  return most;", "  return most - (most > 0);"),
    ("no union over looks", "signatures/bars.cc", "miss_chance / kLookSteps.size()", "miss_chance"),
    ("cells judged at their best", "signatures/bars.cc", "roots + (width / 2)", "roots - (width / 2.1)"),
    ("a look's bar one too low", "signatures/looks.cc", "<uint8_t>(bar)", "<uint8_t>(bar - (bar > 0))"),
    ("the bar of the next level", "signatures/looks.h", "slack_) * kLevels)", "slack_) * kLevels + 1)"),
    (
        "correlated hyperplanes",
        "signatures/hyperplanes.cc",
        "  planes.packed_normals_ =",
        "  planes.normals_.topRows(1024) = 0.3F * planes.normals_.topRows(1024) + 0.954F * "
        "planes.normals_.bottomRows(1024);\n  planes.packed_normals_ =",
    ),
    ("repeated picks", "signatures/hyperplanes.cc", "= keys[i] %", "= keys[i % 8 == 7 ? i - 1 : i] %"),
    ("the query's map untransposed", "signatures/hyperplanes.cc", "(inverse.transpose())", "(inverse)"),
    ("a counter that wraps", "signatures/kernels.cc", "hn::Or(failed_, carry)", "hn::Xor(failed_, carry)"),
    ("a counter that reads a pick twice", "signatures/kernels.cc", "Add(in(15),", "Add(in(14),"),
    (
        "a tile's shortest radius",
        "signatures/tiles.cc",
        "order[first]]",
        "order[first + directions.rows() - 1]]",
    ),
    ("no allowance for a row's rounding", "scan/scanner.cc", "run.row_error * aim.inverse_scale", "0"),
    ("no allowance for the query's", "scan/scanner.cc", "aim.error * run.longest_row", "0"),
    ("no allowance for float32", "scan/scanner.cc", " - run.score_error", ""),
    ("short answers accepted", "plan/search_batch.cc", "hits.size() >= search.wanted()", "!hits.empty()"),
    (
        "a reply's limit ignored",
        "plan/search_batch.cc",
        "std::max(threshold, ConsumeHits(reply, hits))",
        "(ConsumeHits(reply, hits), search.threshold)",
    ),
]


def failing_test(tree: Path) -> str | None:
    for program in ("signatures_test", "fit_test"):
        subprocess.run([tree / "dev", "build", program], check=True, stdout=subprocess.DEVNULL)
        command: list[Path | str] = [tree / "build/bin" / program, "--gtest_fail_fast"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=600)
        if result.returncode:
            return str(re.findall(r"RUN +\] (\S+)", result.stdout.split("[  FAILED")[0])[-1])
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tree", type=Path, help="gets the copy and its build")
    parser.add_argument("--only", default="", help="a regular expression for the bugs' names")
    args = parser.parse_args()
    ignored = shutil.ignore_patterns(".*")
    shutil.copytree(
        ROOT,
        args.tree,
        ignore=lambda folder, names: ignored(folder, names) | ({"build"} if Path(folder) == ROOT else set()),
        copy_function=shutil.copy,  # with new times, so that no earlier bug stays built
        dirs_exist_ok=True,
    )
    if failed := failing_test(args.tree):
        raise SystemExit(f"without a bug, this fails: {failed}")
    unseen = 0
    for name, file, right, wrong in (bug for bug in BUGS if re.search(args.only, bug[0])):
        path = args.tree / "src/search" / file
        source = path.read_text()
        if right not in source:
            raise SystemExit(f"{file} no longer has `{right}`")
        path.write_text(source.replace(right, wrong, 1))
        try:
            failed = failing_test(args.tree)
        finally:
            path.write_text(source)
        unseen += not failed
        print(f"{name}: {failed or 'UNSEEN'}", flush=True)
    return int(unseen > 0)


if __name__ == "__main__":
    raise SystemExit(main())
