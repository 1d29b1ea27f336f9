"""The calls that a feed's writers make, and when. They follow from the seed alone."""

import heapq
import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from harness.attribute_workload import LANGUAGES, RATINGS
from harness.feed.items import NONE
from harness.feed.workload import Feed

UPLOAD_CALLS, CHANGE_CALLS = 10, 2  # a second, and one call takes down
CHANGES, TAKEDOWNS = 300, 5  # items a second
_LANGUAGE_EVERY = 10  # calls; the others change ratings
_RATED_AFTER_S, _MOST_RATED = 5, 15  # A call also rates so many uploads of that age anew.

Values = list[str | int | None]


@dataclass
class Upload:
    at: float
    last_id: int  # All uploads up to this one are due.


@dataclass
class Change:
    at: float
    attribute: str
    ids: list[int]
    values: Values


@dataclass
class TakeDown:
    at: float
    ids: list[int]


Call = Upload | Change | TakeDown


def calls(feed: Feed, times: np.ndarray) -> Iterator[Call]:
    """In order, and for as long as the uploads' `times` last."""
    ids = np.load(feed.plain_exports[0].ids, mmap_mode="r")
    streams: list[Iterator[Call]] = [
        _uploads(times),
        _changes(feed, ids, times),
        _takedowns(feed, ids, times),
    ]
    return itertools.takewhile(lambda call: call.at <= times[-1], heapq.merge(*streams, key=lambda c: c.at))


def _uploads(times: np.ndarray) -> Iterator[Upload]:
    for at in (tick / UPLOAD_CALLS for tick in itertools.count()):
        yield Upload(at, int(np.searchsorted(times, at + 1e-6)))


def _scattered(limit: int, rng: np.random.Generator) -> Iterator[int]:
    """All numbers below `limit` in an order that takes no memory, again and again."""
    step = next(step for step in itertools.count(int(limit * 0.618)) if math.gcd(step, limit) == 1)
    return (number % limit for number in itertools.count(int(rng.integers(limit)), step))


def _swaps(values: np.ndarray, rng: np.random.Generator) -> Iterator[tuple[int, int]]:
    """Rows and their new values. Neighbours swap them, so that each topic keeps its shares for hours."""
    values = values.copy()
    for row in (2 * pair for pair in _scattered(len(values) // 2, rng)):
        if (first := int(values[row])) != (second := int(values[row + 1])):
            values[row : row + 2] = second, first
            yield from ((row, second), (row + 1, first))


def _changes(feed: Feed, ids: np.ndarray, times: np.ndarray) -> Iterator[Change]:
    rng = np.random.default_rng([feed.seed, 14])
    swaps = {name: _swaps(feed.attributes[name], rng) for name in ("language", "age_rating")}
    for number in itertools.count(1):
        at, name = number / CHANGE_CALLS, "age_rating" if number % _LANGUAGE_EVERY else "language"
        first, end = np.searchsorted(times, np.array([at - 1 / CHANGE_CALLS, at]) - _RATED_AFTER_S)
        uploads = list(range(first + 1, end + 1))[:_MOST_RATED] if name == "age_rating" else []
        rows, codes = zip(*itertools.islice(swaps[name], CHANGES // CHANGE_CALLS - len(uploads)))
        values: Values = [
            None if code == NONE else LANGUAGES[code] if name == "language" else code for code in codes
        ]
        ratings = rng.choice(RATINGS, len(uploads)).tolist()
        yield Change(at, name, ids[list(rows)].tolist() + uploads, values + ratings)


def _takedowns(feed: Feed, ids: np.ndarray, times: np.ndarray) -> Iterator[TakeDown]:
    """One item of each call is an upload."""
    rows = _scattered(len(ids), np.random.default_rng([feed.seed, 15]))
    for at in itertools.count(1):
        upload = 1 + int(np.searchsorted(times, at / 2))
        yield TakeDown(at, [upload, *ids[list(itertools.islice(rows, TAKEDOWNS - 1))].tolist()])
