"""ScaNN and Faiss indexes behind one search call, whole or split into shards."""

import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import faiss
import numpy as np
import scann

from peers.workload import COUNT, Floats, Rows

TRAINING_ROWS = 500_000


@dataclass(frozen=True)
class Design:
    library: str  # "faiss" or "scann"
    recipe: str  # a Faiss factory string, or ScaNN's "LEAVES,SCORING[,soar][,bf16]"
    shards: int

    def __str__(self) -> str:
        return f"{self.library} {self.shards} x {self.recipe}"

    def most_probes(self) -> int:
        if self.recipe.startswith("HNSW"):
            return 512
        lists = re.match(r"(?:IVF)?(\d+),", self.recipe)
        return int(lists[1]) if lists else 1


@dataclass(frozen=True)
class Effort:
    probes: int  # lists or leaves searched, or HNSW's efSearch
    hits: int  # results from each shard
    rescored: int  # candidates that each shard scores again precisely
    batch: int = 1000  # queries in a call


# Gives (rows, scores), each [queries, hits]. Runs on the calling thread.
Search = Callable[[Floats, Effort], tuple[Rows, Floats]]


def _build_faiss(recipe: str, vectors: Floats, threads: int) -> Search:
    faiss.omp_set_num_threads(threads)
    index = faiss.index_factory(vectors.shape[1], recipe, faiss.METRIC_INNER_PRODUCT)
    index.train(np.ascontiguousarray(vectors[:: max(1, len(vectors) // TRAINING_ROWS)]))
    index.add(vectors)

    def search(queries: Floats, effort: Effort) -> tuple[Rows, Floats]:
        faiss.omp_set_num_threads(1)  # OpenMP keeps this for each thread.
        for mark, knob in (("IVF", "nprobe"), ("HNSW", "efSearch")):
            if recipe.startswith(mark):
                faiss.ParameterSpace().set_index_parameter(index, knob, effort.probes)
        if isinstance(index, faiss.IndexRefine):
            index.k_factor = effort.rescored / effort.hits
        scores, rows = index.search(queries, effort.hits)
        return rows, scores

    return search


def _build_scann(recipe: str, vectors: Floats, threads: int) -> Search:
    leaves, scoring, *options = recipe.split(",")
    builder = scann.scann_ops_pybind.builder(vectors, COUNT, "dot_product").tree(
        num_leaves=int(leaves),
        num_leaves_to_search=1,
        training_sample_size=TRAINING_ROWS,
        spherical=True,
        quantize_centroids=True,
        soar_lambda=1.5 if "soar" in options else None,
    )
    if scoring == "int8":
        builder = builder.score_brute_force(scann.ReorderType.INT8)
    else:
        dimensions_per_block = int(scoring.removeprefix("ah"))
        builder = builder.score_ah(dimensions_per_block, anisotropic_quantization_threshold=0.2)
    precision = scann.ReorderType.BFLOAT16 if "bf16" in options else scann.ReorderType.FLOAT32
    builder = builder.reorder(2 * COUNT, precision)
    searcher = builder.set_n_training_threads(threads).build()

    def search(queries: Floats, effort: Effort) -> tuple[Rows, Floats]:
        rows, scores = searcher.search_batched(queries, effort.hits, effort.rescored, effort.probes)
        return rows, scores

    return search


class Index:
    """Independent indexes over a random split of the items."""

    def __init__(self, design: Design, vectors: Floats, threads: int) -> None:
        build = {"faiss": _build_faiss, "scann": _build_scann}[design.library]
        order = np.random.default_rng(0).permutation(len(vectors))
        self._rows = [np.sort(rows) for rows in np.array_split(order, design.shards)]
        self._pool = ThreadPoolExecutor(threads)
        each = max(1, threads // design.shards)
        self._shards = list(
            self._pool.map(
                lambda rows: build(design.recipe, vectors if design.shards == 1 else vectors[rows], each),
                self._rows,
            )
        )

    def search(self, queries: Floats, effort: Effort, count: int) -> Rows:
        """The best `count` rows for each query, found on all threads."""
        batches = np.array_split(queries, max(5, len(queries) // 250))
        found = self._pool.map(lambda batch: self._merge(self._ask_shards(batch, effort), count), batches)
        return np.concatenate(list(found))

    def cpu_us(self, queries: Floats, effort: Effort) -> float:
        """What the library takes for a query, on one thread. Merging shards is not charged to it."""
        started = time.thread_time()
        for first in range(0, len(queries), effort.batch):
            self._ask_shards(queries[first : first + effort.batch], effort)
        return (time.thread_time() - started) * 1e6 / len(queries)

    def _ask_shards(self, queries: Floats, effort: Effort) -> list[tuple[Rows, Floats]]:
        return [search(queries, effort) for search in self._shards]

    def _merge(self, results: list[tuple[Rows, Floats]], count: int) -> Rows:
        rows = np.hstack([own[found] for own, (found, _) in zip(self._rows, results, strict=True)])
        # An unfilled slot scores NaN in ScaNN and the lowest float in Faiss: both sort last.
        order = np.argsort(-np.hstack([scores for _, scores in results]), axis=1)
        return np.take_along_axis(rows, order[:, :count], axis=1)
