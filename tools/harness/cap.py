"""The capped list: go through the eligible items best first, and skip one whose value already has `most`."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

NO_GROUP = -1


@dataclass
class RowCap:
    groups: Callable[[np.ndarray], np.ndarray]  # Numbers the values of these rows, from 0 or as NO_GROUP.
    most: int
    earlier: np.ndarray  # the rows that earlier sources have taken

    def keeps(self, rows: np.ndarray) -> np.ndarray:
        """Which of these rows, best first, are in the capped list."""
        groups = self.groups(np.concatenate([self.earlier, rows]))
        return np.asarray((groups == NO_GROUP) | (_places(groups) < self.most))[len(self.earlier) :]

    def bars(self, rows: np.ndarray, best_rows: np.ndarray, best_scores: np.ndarray) -> np.ndarray:
        """For each row, the last score of its value in a capped list, if that value is full there."""
        best_rows = np.concatenate([self.earlier, best_rows])
        best_scores = np.concatenate([np.full(len(self.earlier), -np.inf), best_scores])
        groups = self.groups(np.concatenate([best_rows, rows]))
        of_best, of_rows = np.split(groups, [len(best_rows)])
        last = (of_best != NO_GROUP) & (_places(of_best) == self.most - 1)
        bars = np.full(len(groups) + 1, -np.inf)  # NO_GROUP reads the spare one.
        bars[of_best[last]] = best_scores[last]
        return np.asarray(bars[of_rows])


def _places(groups: np.ndarray) -> np.ndarray:
    """How many of its group come before each."""
    order = np.argsort(groups, kind="stable")
    places = np.empty(len(groups), np.int64)
    places[order] = np.arange(len(groups)) - np.searchsorted(groups[order], groups[order])
    return places
