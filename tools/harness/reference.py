"""The right answers for one generation: its own tower in ONNX Runtime, and float32 brute force."""

import json
import os
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
import onnxruntime
from threadpoolctl import threadpool_limits

from harness.cap import RowCap
from harness.export import Export
from harness.item_log import added_items, home_shards, position_of
from harness.record import Request
from harness.timeline import Addition, AttributeChange, Timeline

if TYPE_CHECKING:
    from harness.attributes import Attributes, RowsOf

# A block of queries against a chunk of items gives at most 4 MB of scores, which stay in cache.
_MOST_VECTORS = 512
_ITEMS = 2048
# Items above the bar are cut back to each query's best once a block has gathered this many.
_MOST_HITS = 4_000_000
_TYPES = {"tensor(float)": "float32", "tensor(double)": "float64"}


class Tower:
    """Runs one request at a time, so that no padding or neighbour can change its vector."""

    def __init__(self, path: Path) -> None:
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 1
        self._session = onnxruntime.InferenceSession(path, options, ["CPUExecutionProvider"])
        self._inputs = self._session.get_inputs()

    def embed(self, request: Request) -> np.ndarray:
        feed = {}
        for spec in self._inputs:
            row = _row(request, spec.name, spec.shape[1:])
            batch = spec.shape[0] if isinstance(spec.shape[0], int) else 1
            feed[spec.name] = np.repeat(row[None], batch, 0).astype(_TYPES.get(spec.type, spec.type[7:-1]))
        return np.asarray(self._session.run(["user_vector"], feed)[0][0], np.float32)


def _row(request: Request, name: str, shape: list[Any]) -> np.ndarray:
    if name in ("item_ids", "weights"):
        history = request.item_ids if name == "item_ids" else request.weights
        length = shape[0] if isinstance(shape[0], int) else max(1, len(history))
        row = np.zeros(length, history.dtype)
        row[: len(history)] = history[-length:]
        return row
    feature = request.features[name]
    values = (
        [int(value) for value in feature.get("ints", [])]
        or feature.get("doubles")
        or feature.get("floats", [])
    )
    return np.reshape(values, [size if isinstance(size, int) else -1 for size in shape])


@dataclass
class Query:
    """Asks for the `count`th best eligible score, which is known to be at least `bar`."""

    vectors: np.ndarray  # [vectors, dim]; an item has its highest score
    count: int
    bar: float
    eligible: Callable[[np.ndarray], np.ndarray]  # For each of these rows.
    cap: RowCap | None = None
    added: Callable[[np.ndarray], np.ndarray] | None = None  # to the scores of these rows


@dataclass
class Best:
    """An exact answer's last score, and its items above the query's bar, best first."""

    last: float
    rows: np.ndarray
    scores: np.ndarray


class Reference:
    """Its rows are the export's, and then those that were added to its run."""

    def __init__(self, export: Export, index: Path, timeline: Timeline) -> None:
        self.tower = Tower(export.tower)
        self._export, self._index = export, index
        self._vectors = np.asarray(np.load(export.vectors, mmap_mode="r"))
        self.ids = np.load(export.ids).astype(np.int64)
        self.shard_of_row = np.load(index / "item_shards.npy")
        self.catalog = len(self.ids)
        self.changes = sorted(filter(self._is_after_export, timeline.changes), key=position_of)
        own = [each for each in timeline.additions if each.training_run == self.training_run]
        self._added = list(added_items(list(filter(self._is_after_export, own)), self.ids))
        before = np.zeros(self.catalog, np.int64)
        self.positions = np.concatenate([before, *(each.positions for each in self._added)])
        self.started_ns = np.concatenate([before, *(each.started_ns for each in self._added)])
        self._added_vectors = np.concatenate([self._vectors[:0], *(each.vectors for each in self._added)])
        if self._added:
            self.ids = np.concatenate([self.ids, *(each.ids for each in self._added)])
            shards = home_shards(self.ids[self.catalog :], len(self._description["shards"]))
            self.shard_of_row = np.concatenate([self.shard_of_row, shards])
        self._rows_by_id = np.argsort(self.ids)
        self._sorted_ids = self.ids[self._rows_by_id]

    @cached_property
    def _description(self) -> dict[str, Any]:
        """Of a stored index only `item_shards.npy` need be kept."""
        path = self._index / "index.json"
        return (
            dict(json.loads(path.read_text()))
            if path.exists()
            else {"training_run": self._export.training_run}
        )

    @property
    def training_run(self) -> str:
        return str(self._description["training_run"])

    def _is_after_export(self, write: Addition | AttributeChange) -> bool:
        return position_of(write) > int(self._description.get("position", 0))

    @cached_property
    def attributes(self) -> "Attributes":
        from harness.attributes import Attributes  # Only filters need PyArrow.

        def rows_among(first: int, count: int, ids: np.ndarray) -> np.ndarray:
            rows = self.rows(ids)
            return np.where((rows >= first) & (rows < first + count), rows, -1)

        files: list[tuple[Path, RowsOf]] = [(self._export.attributes, partial(rows_among, 0, self.catalog))]
        first = self.catalog
        for added in self._added:
            if added.attributes:
                files.append((Path(added.attributes), partial(rows_among, first, len(added.ids))))
            first += len(added.ids)
        return Attributes(len(self.ids), files, [Path(each.attributes) for each in self.changes], self.rows)

    def rows(self, ids: np.ndarray) -> np.ndarray:
        """Each id's row in the export, or -1."""
        places = np.searchsorted(self._sorted_ids, ids).clip(max=len(self._sorted_ids) - 1)
        return np.where(self._sorted_ids[places] == ids, self._rows_by_id[places], -1)

    def known_rows(self, ids: np.ndarray) -> np.ndarray:
        rows = np.unique(self.rows(ids))
        return rows[rows >= 0]

    def vectors(self, rows: np.ndarray) -> np.ndarray:
        added = rows >= self.catalog
        vectors = self._vectors[np.where(added, 0, rows)].astype(np.float32, copy=False)
        vectors[added] = self._added_vectors[rows[added] - self.catalog]
        return np.asarray(vectors)

    def pieces(self) -> Iterator[tuple[int, np.ndarray]]:
        """All vectors, each piece with its first row."""
        for start, vectors in (0, self._vectors), (self.catalog, self._added_vectors):
            for first in range(0, len(vectors), _ITEMS):
                yield start + first, vectors[first : first + _ITEMS].astype(np.float32, copy=False)

    def searched_with(self, request: Request) -> np.ndarray:
        """A request's vectors in this generation, as [vectors, dim]. There may be none."""
        if len(request.liked):
            rows = self.rows(request.liked)
            return self.vectors(rows if np.all(rows >= 0) else rows[:0])
        if request.query_vectors:
            own = [each.values for each in request.query_vectors if each.training_run == self.training_run]
            return np.array(own, np.float32).reshape(-1, self._vectors.shape[1])
        return self.tower.embed(request).reshape(-1, self._vectors.shape[1])

    def best(self, queries: list[Query], cores: int = 0) -> list[Best]:
        cores = cores or len(os.sched_getaffinity(0))
        vectors = sum(len(query.vectors) for query in queries)
        size = max(1, int(np.clip(vectors / cores, 64, _MOST_VECTORS)) * len(queries) // max(1, vectors))
        blocks = [queries[first : first + size] for first in range(0, len(queries), size)]
        # OpenMP keeps a limit for each thread.
        with (
            threadpool_limits(1),
            ThreadPoolExecutor(cores, initializer=threadpool_limits, initargs=(1,)) as pool,
        ):
            return [
                best for found in pool.map(lambda block: _Scan(self, block).run(), blocks) for best in found
            ]


class _Scan:
    """Scores every item for a block of queries, and keeps only those above a query's bar."""

    def __init__(self, reference: Reference, queries: list[Query]) -> None:
        self._reference, self._queries = reference, queries
        self._bars = np.array([query.bar for query in queries], np.float32)
        self._hits: list[tuple[np.ndarray, np.ndarray, np.ndarray]] = []  # query, row, score

    def run(self) -> list[Best]:
        users = np.concatenate([query.vectors for query in self._queries])
        owners = np.repeat(np.arange(len(self._queries)), [len(query.vectors) for query in self._queries])
        gathered, rows = 0, np.arange(len(self._reference.ids))
        # A few pieces at a time, since each call has a cost of its own.
        added = [(owners == number, query.added) for number, query in enumerate(self._queries) if query.added]
        boosts, known = list[np.ndarray](), range(0)
        for first, vectors in self._reference.pieces():
            scores = users @ vectors.T
            if first + len(vectors) > known.stop:
                known = range(first, first + 16 * _ITEMS)
                boosts = [of(rows[known.start : known.stop]) for _, of in added]
            for (own, _), boost in zip(added, boosts):
                scores[own] += boost[first - known.start :][: len(vectors)]
            places = np.flatnonzero(scores > self._bars[owners, None])
            vector, column = np.divmod(places, scores.shape[1])
            self._hits.append((owners[vector], first + column, scores.ravel()[places]))
            gathered += len(places)
            if gathered > _MOST_HITS:
                self._raise_bars()
                gathered = 0
        self._raise_bars()
        return [Best(bar, rows, scores) for bar, (_, rows, scores) in zip(self._bars, self._hits)]

    def _raise_bars(self) -> None:
        owners, rows, scores = (np.concatenate(column) for column in zip(*self._hits))
        order = np.argsort(owners.astype(np.int16), kind="stable")
        groups = np.split(order, np.searchsorted(owners[order], np.arange(1, len(self._queries))))
        self._hits = []
        for number, (query, hits) in enumerate(zip(self._queries, groups)):
            hits = hits[query.eligible(rows[hits])]
            hits = hits[np.argsort(-scores[hits])]
            hits = hits[np.sort(np.unique(rows[hits], return_index=True)[1])]
            hits = (hits[query.cap.keeps(rows[hits])] if query.cap else hits)[: query.count]
            if len(hits) == query.count:
                self._bars[number] = scores[hits[-1]]
            self._hits.append((owners[hits], rows[hits], scores[hits]))
