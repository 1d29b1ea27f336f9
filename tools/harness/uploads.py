"""Splits an export into a catalog and later uploads, which keep its seal."""

import json
import shutil
import time
from pathlib import Path
from tempfile import mkdtemp

import numpy as np

from harness.cluster import Cluster
from harness.export import Export
from harness.item_log import home_shards, mix
from harness.timeline import Addition


def items_of(export: Export, ids: np.ndarray, directory: Path) -> Export:
    """The export's sealed rows of these ids, without its tower."""
    rows = export.rows_of(ids)
    directory.mkdir(parents=True)
    for name in ("item_vectors.npy", "item_ids.npy", "item_vectors.tags.npy"):
        np.save(directory / name, np.load(export.directory / name, mmap_mode="r")[rows])
    seal = json.loads((export.directory / "item_vectors.seal.json").read_text())
    seal |= {"items": len(ids), "ids_digest": f"{int(mix(ids).sum()):016x}"}
    (directory / "item_vectors.seal.json").write_text(json.dumps(seal))
    for path in (export.directory / "training_run.txt", export.attributes):
        if path.exists():
            shutil.copy(path, directory)
    return Export(directory)


def without(export: Export, ids: np.ndarray, directory: Path) -> Export:
    """The whole export, as it would be if these items had come too late for it."""
    known = np.load(export.ids)
    items_of(export, known[~np.isin(known, ids)], directory)
    for path in export.directory.iterdir():
        if path.is_file() and not (directory / path.name).exists():
            shutil.copy(path, directory)
    return Export(directory)


def add_items(cluster: Cluster, items: Export, *flags: object) -> int:
    """Returns the position."""
    files = ["--vectors", items.vectors, "--ids", items.ids, "--training-run", items.training_run]
    entry = Addition(items.training_run, str(items.directory), np.load(items.ids).tolist(), time.time_ns())
    if items.attributes.exists():
        entry.attributes = str(items.attributes)
        files += ["--attributes", items.attributes]
    cluster.timeline.additions.append(entry)
    entry.position = int(cluster.run("items add", *files, *flags).stdout.split()[-1])
    return entry.position


def judge_as_whole(cluster: Cluster, part: Export, whole: Export) -> None:
    """The checker is to hold the generations of `part` against `whole`, whose other items are added."""
    ids = np.load(whole.ids)
    for entry in cluster.timeline.publications:
        if entry.export != str(part.directory):
            continue
        shards = dict(zip(ids.tolist(), home_shards(ids, cluster.shards).tolist()))
        shards |= zip(np.load(part.ids).tolist(), np.load(Path(entry.index) / "item_shards.npy").tolist())
        index = Path(mkdtemp(dir=cluster.directory))
        shutil.copy(Path(entry.index) / "index.json", index)
        np.save(index / "item_shards.npy", np.array(list(shards.values()), np.uint16))
        entry.export, entry.index = str(whole.directory), str(index)
