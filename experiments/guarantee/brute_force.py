"""Judges answers by scoring every item: in float32 to find those in question, and then in float64."""

import numpy as np

COUNT = 200
TIE_TOLERANCE = 1e-5  # of the last exact score
# A block of users against a chunk of items gives 1 MB of scores, which stay in cache.
USERS, ITEMS = 256, 1024


def misses(items: np.ndarray, users: np.ndarray, answers: np.ndarray) -> np.ndarray:
    """How many of the best items each of `answers` [users, builds, COUNT] lacks. They hold row numbers."""
    answers = np.sort(answers[:, :, : len(items)])
    if (answers < 0).any() or (answers[:, :, 1:] == answers[:, :, :-1]).any():
        raise ValueError("an answer is short, or repeats an item")
    lengths = np.sqrt(np.einsum("id,id->i", items, items))
    lacking = np.zeros(answers.shape[:2], np.int64)
    # For a user of length 0 every item ties.
    judged = np.flatnonzero(users.any(axis=1))
    for block in np.array_split(judged, -(-len(judged) // USERS)):
        # The best items score no less than the worst of any answer.
        bars = np.array([(items[answers[user, 0]] @ users[user]).min() for user in block])
        rounding = 2.0**-23 * items.shape[1] * lengths.max() * np.linalg.norm(users[block], axis=1)
        bars -= rounding + TIE_TOLERANCE * abs(bars)
        for user, rows in zip(block, _rows_above(items, users[block], bars)):
            scores = items[rows].astype(np.float64) @ users[user].astype(np.float64)
            last = np.sort(scores)[-answers.shape[2]]
            right = rows[scores >= last - TIE_TOLERANCE * abs(last)]
            places = np.searchsorted(right, answers[user]).clip(max=len(right) - 1)
            lacking[user] = (right[places] != answers[user]).sum(axis=1)
    return lacking


def _rows_above(items: np.ndarray, users: np.ndarray, bars: np.ndarray) -> list[np.ndarray]:
    """For each user, the rows that score at least its bar, in order."""
    keys = []
    for first in range(0, len(items), ITEMS):
        scores = users @ items[first : first + ITEMS].T
        user, column = np.divmod(np.flatnonzero(scores >= bars[:, None]), scores.shape[1])
        keys.append(user * len(items) + first + column)
    owners, rows = np.divmod(np.sort(np.concatenate(keys)), len(items))
    return np.split(rows, np.searchsorted(owners, np.arange(1, len(users))))
