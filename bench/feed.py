"""Make the feed workload, and measure its shares. Exits 1 if one is not what docs/feed-workload.md says."""

import argparse
from pathlib import Path

from harness.benchmark import say
from harness.feed.shares import measure_shares
from harness.feed.workload import LINES, Feed
from harness.program import ROOT


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, default=2_000_000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--lines", type=int, default=LINES, help="of the file of requests")
    parser.add_argument("--out", type=Path, default=ROOT / "out", help="where data is cached")
    flags = parser.parse_args()
    feed = Feed(flags.out.resolve() / "data", flags.items, flags.seed, flags.lines)
    say(f"The exports: {' '.join(str(export.directory) for export in feed.plain_exports)}")
    say(f"The requests: {feed.requests}")
    shares = measure_shares(feed)
    print("\n| | Defined | Measured | |\n|---|---|---|---|", *shares, sep="\n")
    return 0 if all(share.holds for share in shares) else 1


if __name__ == "__main__":
    raise SystemExit(main())
