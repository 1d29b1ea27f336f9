#!/usr/bin/env python3
"""Run clang-format, clang-tidy, ruff and mypy on the given files, or on all sources."""

import argparse
import json
import os
import subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
GENERATED = ("_pb2.py", "_pb2_grpc.py")


def all_sources() -> list[Path]:
    listing = ["git", "ls-files", "--cached", "--others", "--exclude-standard"]
    names = subprocess.run(listing, cwd=ROOT, check=True, capture_output=True, text=True).stdout
    return [ROOT / name for name in names.splitlines() if (ROOT / name).is_file()]


def tidy_commands(files: list[Path]) -> list[list[object]]:
    """A header is checked with the sources that include it."""
    compiled = {Path(unit["file"]) for unit in json.loads((ROOT / "build/compile_commands.json").read_text())}
    return [["clang-tidy", "-p", "build", "--quiet", file] for file in files if file in compiled]


def mypy_commands(files: list[Path]) -> list[list[object]]:
    """One run for each directory, since scripts in different ones may share a name. Tests are untyped."""
    directories = defaultdict(list)
    for file in files:
        if "tests" not in file.relative_to(ROOT).parts:
            directories[file.parent].append(file)
    return [
        ["mypy", "--cache-dir", Path(".mypy_cache") / directory.relative_to(ROOT), *group]
        for directory, group in directories.items()
    ]


def passes(command: list[object]) -> bool:
    result = subprocess.run(list(map(str, command)), cwd=ROOT, capture_output=True, text=True)
    if result.returncode != 0:
        print(f"{command[0]} failed:\n{result.stdout}{result.stderr}", flush=True)
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="*", type=Path, help="files or directories")
    parser.add_argument("--fix", action="store_true", help="format the files instead")
    args = parser.parse_args()
    chosen = [path.resolve() for path in args.files] or [ROOT]
    files = [file for file in all_sources() if any(map(file.is_relative_to, chosen))]
    cpp = [file for file in files if file.suffix in (".cc", ".h")]
    python = [file for file in files if file.suffix == ".py" and not file.name.endswith(GENERATED)]

    commands: list[list[object]] = []
    if args.fix:
        commands += [["clang-format", "-i", *cpp]] if cpp else []
        commands += [["ruff", "check", "--fix-only", *python], ["ruff", "format", *python]] if python else []
    else:
        commands += [["clang-format", "--dry-run", "--Werror", *cpp], *tidy_commands(cpp)] if cpp else []
        commands += [["ruff", "format", "--check", *python], ["ruff", "check", *python]] if python else []
        commands += mypy_commands(python)
    with ThreadPoolExecutor(1 if args.fix else len(os.sched_getaffinity(0))) as pool:
        failures = list(pool.map(passes, commands)).count(False)
    print(f"{len(cpp)} C++ and {len(python)} Python files: {failures} of {len(commands)} checks failed")
    return 1 if failures else 0


if __name__ == "__main__":
    raise SystemExit(main())
