"""What the item log means for one generation."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from harness.export import Export
from harness.timeline import Addition, AttributeChange

NEVER = np.iinfo(np.int64).max  # the position of a write that may or may not have been made


def mix(ids: np.ndarray) -> np.ndarray:
    value = ids.astype(np.int64).view(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return np.asarray(value ^ (value >> np.uint64(31)))


def home_shards(ids: np.ndarray, shards: int) -> np.ndarray:
    """The shard of each added id, by the manual's formula."""
    return np.array([value * shards >> 64 for value in mix(ids).tolist()], np.uint16)


def position_of(write: Addition | AttributeChange) -> int:
    return NEVER if write.position is None else write.position


@dataclass
class Added:
    """Items of one export, with the position by which each is owed and the time when it may show."""

    ids: np.ndarray
    vectors: np.ndarray
    positions: np.ndarray
    started_ns: np.ndarray
    attributes: str


def added_items(additions: list[Addition], catalog: np.ndarray) -> Iterator[Added]:
    """An id keeps the first vector that it got."""
    first: dict[int, Addition] = {}
    started_ns: dict[int, int] = {}
    for addition in sorted(additions, key=position_of):
        for item in addition.ids:
            first.setdefault(item, addition)
            started_ns[item] = min(started_ns.get(item, NEVER), addition.started_ns)
    by_files = defaultdict(list)
    for item in np.setdiff1d(np.fromiter(first, np.int64), catalog).tolist():
        by_files[first[item].export, first[item].attributes].append(item)
    for (directory, attributes), ids in by_files.items():
        export = Export(Path(directory))
        yield Added(
            np.array(ids),
            np.load(export.vectors, mmap_mode="r")[export.rows_of(np.array(ids))],
            np.array([position_of(first[item]) for item in ids]),
            np.array([started_ns[item] for item in ids]),
            attributes,
        )


def changes_in_force(changes: list[AttributeChange], received_ns: int, position: int) -> range:
    """How many of these, in the log's order, a response may go by. Its shards may differ."""
    begun = done = 0
    for count, change in enumerate(changes, 1):
        if received_ns > change.started_ns:
            begun = count
        if change.position is not None and (received_ns > change.ended_ns or position >= change.position):
            done = count
    return range(done, max(done, begun) + 1)
