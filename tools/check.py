#!/usr/bin/env python3
"""Judge a record from `genpin load --record` against genpin's promises. Exits 1 if one is broken.

The timeline says what was published and when. docs/contributing.md gives its format.
"""

import argparse
import json
from pathlib import Path

from harness.checker import check_record
from harness.timeline import Timeline


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--timeline", type=Path, required=True)
    parser.add_argument("--shards", type=int, required=True)
    parser.add_argument("--json", action="store_true")
    args = parser.parse_args()
    verdict = check_record(args.record, Timeline.read(args.timeline), args.shards, forks=True)
    print(json.dumps(verdict.to_json()) if args.json else verdict)
    return 0 if verdict.passed else 1


if __name__ == "__main__":
    raise SystemExit(main())
