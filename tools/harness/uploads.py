"""Splits an export into a catalog and later uploads, which keep its seal."""

import json
import shutil
from pathlib import Path
from tempfile import mkdtemp

import numpy as np

from harness.cluster import Cluster
from harness.export import Export


def _mix(ids: np.ndarray) -> np.ndarray:
    value = ids.astype(np.int64).view(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return np.asarray(value ^ (value >> np.uint64(31)))


def home_shards(ids: np.ndarray, shards: int) -> np.ndarray:
    """The shard of each added id, by the manual's formula."""
    return np.array([value * shards >> 64 for value in _mix(ids).tolist()], np.uint16)


def items_of(export: Export, ids: np.ndarray, directory: Path) -> Export:
    """The export's sealed rows of these ids, without its tower."""
    known = np.load(export.ids)
    order = np.argsort(known)
    rows = order[np.searchsorted(known, ids, sorter=order)]
    assert np.array_equal(known[rows], ids)
    directory.mkdir(parents=True)
    for name in ("item_vectors.npy", "item_ids.npy", "item_vectors.tags.npy"):
        np.save(directory / name, np.load(export.directory / name, mmap_mode="r")[rows])
    seal = json.loads((export.directory / "item_vectors.seal.json").read_text())
    seal |= {"items": len(ids), "ids_digest": f"{int(_mix(ids).sum()):016x}"}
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
        if not (directory / path.name).exists():
            shutil.copy(path, directory)
    return Export(directory)


def add_items(cluster: Cluster, items: Export, *flags: object) -> int:
    """Returns the position."""
    files = ["--vectors", items.vectors, "--ids", items.ids, "--training-run", items.training_run]
    files += ["--attributes", items.attributes] * items.attributes.exists()
    return int(cluster.run("items add", *files, *flags).stdout.split()[-1])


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
