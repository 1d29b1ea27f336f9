"""Fails if two files define a type of one name, whose inline members the linker would silently mix up."""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

# The formatter leaves what lies directly in a namespace unindented.
OPENING = re.compile(r"namespace ([\w:]*) ?\{$")
CLOSING = re.compile(r"\}  // namespace")
DEFINITION = re.compile(
    r"(?:class|struct|union|enum class|enum) (?:alignas\(\w+\) )?(\w+)(?: final)?(?: : .*| \{.*)$"
)


def types_in(source: Path) -> Iterator[str]:
    namespaces: list[str] = []
    for line in source.read_text().splitlines():
        if opened := OPENING.match(line):
            namespaces.append(opened[1])
        elif CLOSING.match(line):
            namespaces.pop()
        elif (defined := DEFINITION.match(line)) and "" not in namespaces:
            yield "::".join([*namespaces, defined[1]])


def main() -> int:
    places = defaultdict(set)
    for source in map(Path, sys.argv[1:]):
        for name in types_in(source):
            places[name].add(str(source))
    twice = {name: sorted(files) for name, files in places.items() if len(files) > 1}
    for name, files in twice.items():
        print(f"error: {name} is defined in {' and '.join(files)}; rename one", file=sys.stderr)
    return 1 if twice else 0


if __name__ == "__main__":
    raise SystemExit(main())
