"""Each user's best items by brute force, a piece of the catalog at a time."""

import numpy as np

from harness.feed.items import Filter

_PIECE = 2048  # items, whose scores for some hundred users stay in cache
_LEAST_SAMPLE, _MOST_STEP = 50_000, 200


def best_rows(
    vectors: np.ndarray, items: np.ndarray, users: np.ndarray, filters: list[Filter], depths: np.ndarray
) -> list[np.ndarray]:
    """For each user, about so many of the best rows that pass its filter, best first."""
    bars = _bars(vectors, items, users, filters, depths)[:, None]
    found = []
    for first in range(0, len(vectors), _PIECE):
        scores = users @ vectors[first : first + _PIECE].astype(np.float32, copy=False).T
        places = np.flatnonzero(scores >= bars)
        user, column = np.divmod(places, scores.shape[1])
        found.append((user.astype(np.int16), (first + column).astype(np.int32), scores.ravel()[places]))
    owners, rows, scores = map(np.concatenate, zip(*found))
    ends = np.cumsum(np.bincount(owners, minlength=len(users)))
    best = []
    for places, own, depth in zip(np.split(np.argsort(owners, kind="stable"), ends[:-1]), filters, depths):
        places = places[own.passes(items[rows[places]])]
        best.append(rows[places[np.argsort(-scores[places])[:depth]]])
    return best


def _bars(
    vectors: np.ndarray, items: np.ndarray, users: np.ndarray, filters: list[Filter], depths: np.ndarray
) -> np.ndarray:
    """Scores that a few more than `depths` eligible items reach, going by a sample."""
    step = int(np.clip(len(vectors) // _LEAST_SAMPLE, 1, _MOST_STEP))
    sample, bars = items[::step].copy(), np.full(len(users), -np.inf, np.float32)
    for number, scores in enumerate(users @ vectors[::step].astype(np.float32).T):
        eligible, rank = scores[filters[number].passes(sample)], int(1.1 * depths[number] / step) + 8
        if rank < len(eligible):
            bars[number] = np.partition(eligible, -rank)[-rank]
    return bars
