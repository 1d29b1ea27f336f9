"""Fails if a target's sources include a module that it does not declare, or one that the layout forbids."""

import argparse
import re
import sys
from collections.abc import Iterator
from pathlib import Path

INCLUDE = re.compile(r'^\s*#\s*include\s*["<]([^">]+)[">]', re.MULTILINE)
TEST_FILE = re.compile(r"src/(testing/|simulation/|.*/test_[^/]*$|.*_test\.(h|cc)$)")
GENERATED = {
    r"genpin/.*\.grpc\.pb\.h": "genpin_grpc_stubs",
    r"genpin/v1/.*\.pb\.h": "genpin_api",
    r"genpin/internal/.*\.pb\.h": "genpin_proto",
}


def role_of(file: Path) -> str | None:
    return file.parts[2] if file.is_relative_to("src/roles") else None


def layout_fault(source: Path, header: Path) -> str | None:
    if not source.is_relative_to("src") or TEST_FILE.match(str(source)):
        return None
    if TEST_FILE.match(str(header)):
        return "the product may not include a test helper"
    if role_of(header) in (None, role_of(source)) or source.is_relative_to("src/commands/cli"):
        return None
    if role_of(source) is None:
        return "a library may not include a role; move what it needs into a library"
    if role_of(header) != "node":
        return "a role may not include another; move what they share into roles/node or a library"
    return None


def find_header(name: str, source: Path) -> Path | None:
    found = (path for path in (source.parent / name, Path("src", name)) if path.is_file())
    return next((path.resolve().relative_to(Path.cwd()) for path in found), None)


def faults(target: str, sources: list[Path], declared: list[str], modules: dict[Path, str]) -> Iterator[str]:
    for source in sources:  # which grows
        for name in INCLUDE.findall(source.read_text()):
            owner = next((owner for pattern, owner in GENERATED.items() if re.fullmatch(pattern, name)), None)
            if header := find_header(name, source):
                if fault := layout_fault(source, header):
                    yield f"{source} includes {name}, but {fault}"
                    continue
                owner = next((modules[folder] for folder in header.parents if folder in modules), None)
                # No library answers for these, so what they include counts as this target's.
                if (owner is None or TEST_FILE.match(str(header))) and header not in sources:
                    sources.append(header)
            if owner not in (None, target, *declared):
                yield f"{source} includes {name}: add {owner} to the dependencies of {target} in CMake"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Paths start at the working directory.")
    parser.add_argument("target")
    parser.add_argument("--sources", nargs="*", type=Path, default=[])
    parser.add_argument("--declared", nargs="*", default=[], help="its dependencies, and their public ones")
    parser.add_argument("--modules", nargs="*", default=[], metavar="DIRECTORY=LIBRARY")
    args = parser.parse_args()
    modules = {Path(directory): name for directory, name in (module.split("=") for module in args.modules)}
    found = list(faults(args.target, args.sources, args.declared, modules))
    for fault in found:
        print(f"error: {fault}", file=sys.stderr)
    return 1 if found else 0


if __name__ == "__main__":
    raise SystemExit(main())
