"""The feed workload on an operator host: which one was shared, and the writes that have been made."""

import json
import tarfile
import time
from pathlib import Path

import numpy as np
from plan import PORTS, Plan

from genpin import Writer
from harness.feed.workload import GENERATIONS, Feed
from harness.feed.writers import LONGEST_RUN_S, Writers
from harness.timeline import Timeline


def choose(directory: Path, items: int, seed: int, lines: int, aged_s: int, generation: int | None) -> Feed:
    held = [generation] if generation else GENERATIONS
    (directory / "feed.json").write_text(json.dumps([items, seed, lines, aged_s, held]))
    return _read(directory)


def _read(directory: Path) -> Feed:
    items, seed, lines, aged_s, held = json.loads((directory / "feed.json").read_text())
    return Feed(directory.resolve() / "data", items, seed, lines, aged_s, tuple(held))


def forget(directory: Path) -> None:
    (directory / "feed.json").unlink(missing_ok=True)


def chosen(directory: Path) -> Feed | None:
    return _read(directory) if (directory / "feed.json").exists() else None


def check_catalog(feed: Feed) -> None:
    """The requests may have been made on another machine, and NumPy's versions draw different catalogs."""
    with feed.requests.open() as lines:
        liked = [
            int(item)
            for line in lines
            if "like_item_ids" in line
            for item in json.loads(line)["like_item_ids"]
        ]
    if not np.isin(liked, np.load(feed.exports[0].ids)).all():
        raise SystemExit(f"{feed.requests} is of another catalog; make it with NumPy {np.__version__} too")


def _pack(plan: Plan, directory: Path, name: str, folder: Path) -> None:
    archive = directory / f"{name}.tar"
    with tarfile.open(archive, "w") as packed:
        packed.add(folder, folder.relative_to(directory.resolve()))
    plan.put(archive.name, archive)
    archive.unlink()


def share_uploads(plan: Plan, directory: Path, feed: Feed) -> None:
    _pack(plan, directory, "uploads", feed.uploads(feed.aged_s + LONGEST_RUN_S).directory)


def fetch_writes(plan: Plan, directory: Path) -> None:
    """What the first operator has written. The timeline names files, so all have the same `directory`."""
    for name in "uploads.tar", "writes.tar":
        with tarfile.open(archive := plan.get(name, directory / name)) as packed:
            packed.extractall(directory, filter="data")
        archive.unlink()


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
        (writes / "under-way").touch()
        try:
            with writers.running():
                time.sleep(max(0, until - time.time()))
        finally:
            timeline.write(writes / "timeline.json")
            progress.write_text(json.dumps({"done_s": writers.done_s, "failures": writers.failures}))
            (writes / "under-way").unlink()
    _pack(plan, directory, "writes", writes)
    print(writers, *writers.failures[:3], sep="\n")


def add_writes(directory: Path, timeline: Timeline) -> None:
    if (directory / "writes/under-way").exists():
        raise SystemExit("`write` has not returned, so its writes are not known yet")
    if (path := directory / "writes/timeline.json").exists():
        writes = Timeline.read(path)
        timeline.additions += writes.additions
        timeline.changes += writes.changes
        timeline.takedowns += writes.takedowns


def last_failures(directory: Path) -> int:
    path = directory / "writes/progress.json"
    return len(json.loads(path.read_text())["failures"]) if path.exists() else 0
