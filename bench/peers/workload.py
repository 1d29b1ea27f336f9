"""The queries that the peers answer, and the exact scores that judge them."""

import itertools
import json
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import faiss
import numpy as np
import onnxruntime
from numpy.typing import NDArray

Floats = NDArray[np.float32]
Rows = NDArray[np.int64]

COUNT = 200
QUERIES = 10_000
TIE_TOLERANCE = 1e-5
QUERIES_PER_BLOCK = 1000
# As src/search/format/section_table.h has it. The number of entries comes just before them.
SECTION = np.dtype([("name", "S40"), ("flags", "<u8"), ("offset", "<u8"), ("size", "<u8")])
SECTIONS_FROM = 24


@dataclass(frozen=True)
class Workload:
    vectors: Callable[[], Floats]  # loads them
    queries: Floats  # [queries, dim]
    best_rows: Rows  # [queries, 2 * count]: each query's exact top, padded with -2 after any ties

    @property
    def count(self) -> int:
        """Of an answer. A slice of a catalog holds its share of COUNT."""
        return int(self.best_rows.shape[1]) // 2

    @property
    def floor(self) -> np.float32:
        """The least recall. The worst of many short answers is lower by chance, so they get more room."""
        return np.float32(1 - 0.05 * (COUNT / self.count) ** 0.5)

    def recall(self, which: Rows, found: Rows) -> Floats:
        """The recall of each row of `found`, which answers the queries numbered `which`."""
        hits = [np.isin(self.best_rows[q], rows).sum() for q, rows in zip(which, found, strict=True)]
        return (np.minimum(hits, self.count) / self.count).astype(np.float32)


def embed(export: Path, requests: Path, count: int) -> Floats:
    tower = onnxruntime.InferenceSession(export / "tower.onnx")
    vectors = []
    with requests.open() as lines:
        for request in map(json.loads, itertools.islice(lines, count)):
            inputs = {
                "item_ids": np.array([request["item_ids"] or [0]], np.int64),
                "weights": np.array([request["weights"] or [0]], np.float32),
            }
            vectors.append(tower.run(["user_vector"], inputs)[0][0])
    return np.array(vectors, np.float32)


def _exact_top(vectors: Floats, count: int, queries: Floats) -> Rows:
    faiss.omp_set_num_threads(1)
    scores, rows = faiss.knn(queries, vectors, 2 * count, faiss.METRIC_INNER_PRODUCT)
    last = scores[:, [count - 1]]
    return np.where(scores >= last - TIE_TOLERANCE * abs(last), rows, -2)


def _answered(vectors: Callable[[], Floats], queries: Floats, count: int) -> Workload:
    blocks = np.array_split(queries, max(1, len(queries) // QUERIES_PER_BLOCK))
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        best = list(pool.map(partial(_exact_top, vectors(), count), blocks))
    return Workload(vectors, queries, np.concatenate(best))


def _export_vectors(export: Path) -> Floats:
    return np.ascontiguousarray(np.load(export / "item_vectors.npy"), np.float32)


def load_workload(export: Path) -> Workload:
    """Runs the tower on the export's first requests and answers them by brute force."""
    return _answered(
        partial(_export_vectors, export), embed(export, export / "requests.jsonl", QUERIES), COUNT
    )


def _shard_vectors(files: list[Path], dim: int) -> Floats:
    def rows(file: Path) -> Floats:
        count = np.fromfile(file, "<u8", 1, offset=SECTIONS_FROM - 8).item()
        table = np.fromfile(file, SECTION, count, offset=SECTIONS_FROM)
        name, _, offset, size = table[np.isin(table["name"], [b"rows", b"rows.float16"])].item()
        dtype = np.dtype("<f4" if name == b"rows" else "<f2")
        return np.asarray(
            np.memmap(file, dtype, "r", offset, (size // dtype.itemsize // dim, dim)), np.float32
        )

    return np.concatenate([rows(file) for file in files])


def load_slice(index: Path, queries: Path, shards: int | None) -> Workload:
    """The items in the first `shards` of a genpin index, and user vectors as raw float32."""
    description = json.loads((index / "index.json").read_text())
    dim, files = description["dim"], [index / shard["name"] for shard in description["shards"]]
    count = COUNT * len(files[:shards]) // len(files)
    users = np.fromfile(queries, np.float32).reshape(-1, dim)[:QUERIES]
    return _answered(partial(_shard_vectors, files[:shards], dim), users, count)
