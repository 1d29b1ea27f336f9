"""The feed workload on an operator host: which one was shared, and the writes that have been made."""

import json
import time
from pathlib import Path

from plan import PORTS, Plan

from genpin import Writer
from harness.feed.workload import Feed
from harness.feed.writers import Writers
from harness.timeline import Timeline


def choose(directory: Path, items: int, seed: int, lines: int, aged_s: int) -> Feed:
    (directory / "feed.json").write_text(json.dumps([items, seed, lines, aged_s]))
    return Feed(directory.resolve() / "data", items, seed, lines, aged_s)


def forget(directory: Path) -> None:
    (directory / "feed.json").unlink(missing_ok=True)


def chosen(directory: Path) -> Feed | None:
    path = directory / "feed.json"
    return Feed(directory.resolve() / "data", *json.loads(path.read_text())) if path.exists() else None


def write(plan: Plan, directory: Path, until: float) -> None:
    """They have a timeline of their own, since a publish writes the other meanwhile."""
    if (feed := chosen(directory)) is None:
        raise SystemExit("no feed has been shared; run `feed` first")
    writes = directory.resolve() / "writes"
    writes.mkdir(exist_ok=True)
    timeline, progress = Timeline(), writes / "progress.json"
    add_writes(directory, timeline)
    done_s = json.loads(progress.read_text())["done_s"] if progress.exists() else 0
    controllers = plan.addresses("controller", PORTS["items"])
    with Writer(controllers, tls_dir=plan.certs and plan.certs / "writer", unsealed=True) as writer:
        writers = Writers(feed, writer, plan.cluster_flags(), timeline, writes, done_s)
        try:
            with writers.running():
                time.sleep(max(0, until - time.time()))
        finally:
            timeline.write(writes / "timeline.json")
            progress.write_text(json.dumps({"done_s": writers.done_s, "failures": writers.failures}))
    print(writers, *writers.failures[:3], sep="\n")


def add_writes(directory: Path, timeline: Timeline) -> None:
    if (path := directory / "writes/timeline.json").exists():
        writes = Timeline.read(path)
        timeline.additions += writes.additions
        timeline.changes += writes.changes
        timeline.takedowns += writes.takedowns


def last_failures(directory: Path) -> int:
    path = directory / "writes/progress.json"
    return len(json.loads(path.read_text())["failures"]) if path.exists() else 0
