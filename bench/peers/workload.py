"""The queries that the peers answer, and the exact scores that judge them."""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import onnxruntime
from numpy.typing import NDArray

Floats = NDArray[np.float32]
Rows = NDArray[np.int64]

COUNT = 200
QUERIES = 10_000
TIE_TOLERANCE = 1e-5
QUERIES_PER_BLOCK = 250


@dataclass(frozen=True)
class Workload:
    vectors_file: Path
    queries: Floats  # [queries, dim]
    best_rows: Rows  # [queries, 2 * COUNT]: each query's exact top, padded with -2 after any ties

    def vectors(self) -> Floats:
        return np.ascontiguousarray(np.load(self.vectors_file), np.float32)

    def recall(self, which: Rows, found: Rows) -> Floats:
        """The recall of each row of `found`, which answers the queries numbered `which`."""
        hits = [np.isin(self.best_rows[q], rows).sum() for q, rows in zip(which, found, strict=True)]
        return (np.minimum(hits, COUNT) / COUNT).astype(np.float32)


def _embed(export: Path, count: int) -> Floats:
    tower = onnxruntime.InferenceSession(export / "tower.onnx")
    vectors = []
    with (export / "requests.jsonl").open() as lines:
        for request in map(json.loads, itertools.islice(lines, count)):
            inputs = {
                "item_ids": np.array([request["item_ids"]], np.int64),
                "weights": np.array([request["weights"]], np.float32),
            }
            vectors.append(tower.run(["user_vector"], inputs)[0][0])
    return np.array(vectors, np.float32)


def _exact_top(scores: Floats) -> Rows:
    # A sample's 200th score is a lower bound for the whole, and far cheaper than a full partition.
    sample = scores[:: max(1, len(scores) // 50_000)]
    rows = np.flatnonzero(scores >= np.partition(sample, -2 * COUNT)[-2 * COUNT])
    rows = rows[np.argsort(-scores[rows])[: 2 * COUNT]]
    last = scores[rows[COUNT - 1]]
    return np.where(scores[rows] >= last - TIE_TOLERANCE * abs(last), rows, -2)


def load_workload(export: Path) -> Workload:
    """Runs the tower on the export's first requests and answers them by brute force."""
    queries = _embed(export, QUERIES)
    vectors_file = export / "item_vectors.npy"
    vectors = np.load(vectors_file).astype(np.float32, copy=False)
    best: list[Rows] = []
    with ThreadPoolExecutor() as pool:
        for first in range(0, len(queries), QUERIES_PER_BLOCK):
            best += pool.map(_exact_top, queries[first : first + QUERIES_PER_BLOCK] @ vectors.T)
    return Workload(vectors_file, queries, np.array(best))
