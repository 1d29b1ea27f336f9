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
    ("bars one too low", "codes/bars.cc", "(highest), unlikely)", "(highest), unlikely - 1)"),
    ("no factor for the sphere", "codes/bars.cc", "std::sqrt(1 - (squares / rotated_dim_))", "1"),
    ("bars for one cosine only", "codes/bars.cc", "cosines.most >= 1 && z <= edge", "false"),
    ("no bar for the highest cosines", "codes/bars.cc", "std::min(start, last)", "start"),
    ("half of the sieve's margin", "codes/sieve.cc", "(dim) * margin", "(dim) * margin / 2"),
    ("a sieve for the tile's longest only", "codes/sieve.cc", "along * longest_over_own", "along * 1.5"),
    ("coordinates rounded up", "codes/bars.cc", "min(z * kStepsPerUnit,", "min(z * kStepsPerUnit + 0.5,"),
    ("the bar of the next level", "codes/bars.cc", "first_level + above,", "first_level + above + 1,"),
    ("a look's bars one level off", "codes/look_plan.cc", "kLooks[look], first,", "kLooks[look], first + 1,"),
    ("a tile's level one too high", "codes/visits.h", "* kStepsPerE) + 1;", "* kStepsPerE) - 2;"),
    ("no union over looks", "scan/scan_job.cc", "1 : kAnyLookShare", "1 : 1"),
    (
        "looks that follow the hits",
        "scan/itinerary.cc",
        "job.header(query).threshold",
        "job.threshold(query)",
    ),
    (
        "a rotation that is not uniform",
        "codes/rotation.cc",
        "diagonal().cwiseSign()",
        "diagonal().cwiseAbs().cwiseSign()",
    ),
    (
        "repeated picks",
        "codes/prepared_queries.cc",
        "keys[rank] &",
        "keys[rank % 8 == 7 ? rank - 1 : rank] &",
    ),
    ("the query's map untransposed", "codes/rotation.cc", "axes_ * inverse)", "axes_ * inverse.transpose())"),
    ("a counter that wraps", "codes/code_kernels.cc", "hn::Or(over_,", "hn::Xor(over_,"),
    ("a counter that reads a pick twice", "codes/code_kernels.cc", "[2 * kRank]", "[2 * (kRank & ~1)]"),
    ("a tile's shortest radius", "codes/tiles.cc", "TileKey(radii[0])", "TileKey(radii[radii.size() - 1])"),
    ("a class rounded up", "codes/tiles.cc", "kClasses - 1, levels)", "kClasses - 1, levels + 0.5)"),
    ("no allowance for a row's rounding", "codes/row_kernels.cc", "tile.error", "0.F"),
    ("no allowance for the query's", "codes/row_kernels.cc", "tile.longest", "0.F"),
    ("no allowance for float32", "scan/itinerary.cc", " + run.score_error", ""),
    (
        "rounds: a further one as the first",
        "plan/query_search.cc",
        "kExact) caution_ = Caution::kAnyLook",
        "kExact) {}",
    ),
    (
        "rounds: short answers accepted",
        "plan/query_search.cc",
        "hits.size() < wanted()) {",
        "hits.empty()) {",
    ),
    (
        "rounds: a reply's limit ignored",
        "plan/search_batch.cc",
        "std::max(extent.threshold,",
        "std::min(extent.threshold,",
    ),
    ("rounds: no tally", "plan/query_search.cc", " || !certificate.Tallies()", ""),
    (
        "rounds: all groups tallied",
        "plan/query_search.cc",
        "searcher.GroupsIn(shards);",
        "searcher.GroupsIn(4);",
    ),
    ("rounds: any depth accepted", "plan/query_search.cc", "!certificate.Shallow() || ", ""),
    ("rounds: one share for all", "plan/query_search.cc", "most_head_ /= 2", "most_head_ /= 1"),
    ("rounds: a threshold after exclusions", "plan/query_search.cc", "prepared, false)", "prepared, true)"),
    ("rounds: exclusions not tallied", "plan/query_search.cc", "certificate.PassOver(hit);", ""),
    ("rounds: no imagined items", "plan/certificate.cc", "[terms.worst] = fatal_", "[terms.worst] = 0"),
    (
        "rounds: any number of spares",
        "plan/certificate.cc",
        "spares_suffice_ = false",
        "spares_suffice_ = true",
    ),
    ("rounds: a bound without its tail", "plan/loss_bound.cc", "at_most = left_out_", "at_most = 0"),
]


def failing_test(tree: Path) -> str | None:
    for program in ("scan_test", "codes_test", "plan_test", "fit_test"):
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
