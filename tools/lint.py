#!/usr/bin/env python3
"""Run clang-format, clang-tidy, ruff and mypy on the given files, or on all sources."""

import argparse
import functools
import hashlib
import json
import os
import re
import subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
GENERATED = ("_pb2.py", "_pb2_grpc.py")
TIDY_DATABASE = ROOT / "build/tidy"
# An empty file for each source that clang-tidy has passed, named for all that its verdict depends on.
PASSED = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "genpin-tidy"


def all_sources() -> list[Path]:
    listing = ["git", "ls-files", "--cached", "--others", "--exclude-standard"]
    names = subprocess.run(listing, cwd=ROOT, check=True, capture_output=True, text=True).stdout
    return [ROOT / name for name in names.splitlines() if (ROOT / name).is_file()]


@functools.cache
def included_by(file: Path) -> list[Path]:
    """Only our own headers. environment.yml fixes the others."""
    names = re.findall(r'^#include "(.+)"', file.read_text(), re.MULTILINE)
    places = (folder / name for name in names for folder in (file.parent, ROOT / "src", ROOT / "build/proto"))
    return [place for place in places if place.is_file()]


def fingerprint(file: Path, command: str) -> str:
    inputs, pending = {ROOT / ".clang-tidy", ROOT / "environment.yml"}, [file]
    while pending:
        if (next_file := pending.pop()) not in inputs:
            inputs.add(next_file)
            pending += included_by(next_file)
    digest = hashlib.sha256(command.replace(str(ROOT), "").encode())
    for path in sorted(inputs):
        digest.update(hashlib.sha256(path.read_bytes()).digest())
    return digest.hexdigest()


def tidy_commands(files: list[Path]) -> dict[Path, list[object]]:
    """Those that have not passed yet, by their marks. A header is checked with its includers."""
    units = json.loads((ROOT / "build/compile_commands.json").read_text())
    units = [unit for unit in units if Path(unit["file"]) in files]
    for unit in units:
        unit["command"] = re.sub(r" -include \S+/cmake_pch\.hxx", "", unit["command"])
    TIDY_DATABASE.mkdir(exist_ok=True)
    (TIDY_DATABASE / "compile_commands.json").write_text(json.dumps(units))
    PASSED.mkdir(parents=True, exist_ok=True)
    marks = {PASSED / fingerprint(Path(unit["file"]), unit["command"]): unit["file"] for unit in units}
    tidy: list[object] = ["clang-tidy", "-p", TIDY_DATABASE, "--quiet"]
    return {mark: [*tidy, file] for mark, file in marks.items() if not mark.exists()}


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


def passes(command: list[object], mark: Path | None = None) -> bool:
    result = subprocess.run(list(map(str, command)), cwd=ROOT, capture_output=True, text=True)
    if result.returncode != 0:
        print(f"{command[0]} failed:\n{result.stdout}{result.stderr}", flush=True)
    elif mark:
        mark.touch()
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

    tidy = tidy_commands(cpp) if cpp and not args.fix else {}
    commands: list[list[object]] = []
    if args.fix:
        commands += [["clang-format", "-i", *cpp]] if cpp else []
        commands += [["ruff", "check", "--fix-only", *python], ["ruff", "format", *python]] if python else []
    else:
        commands += [["clang-format", "--dry-run", "--Werror", *cpp]] if cpp else []
        commands += [["ruff", "format", "--check", *python], ["ruff", "check", *python]] if python else []
        commands += mypy_commands(python)
    with ThreadPoolExecutor(1 if args.fix else len(os.sched_getaffinity(0))) as pool:
        results = [pool.submit(passes, command) for command in commands]
        results += [pool.submit(passes, command, mark) for mark, command in tidy.items()]
    failures = [result.result() for result in results].count(False)
    print(f"{len(cpp)} C++ and {len(python)} Python files: {failures} of {len(results)} checks failed")
    return 1 if failures else 0


if __name__ == "__main__":
    raise SystemExit(main())
