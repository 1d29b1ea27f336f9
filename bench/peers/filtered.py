"""Faiss with an id selector. It is given each request's eligible items as a bitmap, at no charge.

It is spared the cap, and requests with liked items are left out.
"""

import itertools
import json
import os
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import faiss
import numpy as np
from numpy.typing import NDArray

from harness import bloom
from harness.attributes import Attributes
from harness.record import Request
from peers.workload import TIE_TOLERANCE, Floats, Rows, embed

LISTS = 1024
RECIPE = f"IVF{LISTS},PQ64x4fsr,RFlat"  # within 7% of the sweep's best for either target
TRAINING_ROWS = 250_000
PROBES = [2**power for power in range(3, 11)]
RESCORED = [2, 4, 12]  # times the count


@dataclass(frozen=True)
class Question:
    vector: Floats
    bitmap: NDArray[np.uint8]
    best_rows: Rows  # with ties
    count: int


def _questions(
    export: Path, requests: Path, count: int, vectors: Floats, attributes: Attributes
) -> Iterator[Question]:
    rows, ids = np.arange(len(vectors)), np.load(export / "item_ids.npy")
    with requests.open() as lines:
        for vector, line in zip(embed(export, requests, count), lines, strict=False):
            request, eligible = Request.from_json(json.loads(line)), rows
            for condition in request.filter:
                eligible = eligible[attributes[condition.attribute].passes(condition, eligible, range(1))[0]]
            eligible = eligible[~np.isin(ids[eligible], request.excluded)]
            if request.exclude_bloom:
                eligible = eligible[~bloom.may_hold(request.exclude_bloom, ids[eligible])]
            if len(eligible) == 0 or len(request.liked):
                continue
            scores, wanted = (vectors @ vector)[eligible], min(request.count, len(eligible))
            last = np.partition(scores, -wanted)[-wanted]
            bitmap = np.packbits(np.isin(rows, eligible, kind="table"), bitorder="little")
            yield Question(vector, bitmap, eligible[scores >= last - TIE_TOLERANCE * abs(last)], wanted)


def _try(index: faiss.Index, questions: list[Question], probes: int, rescored: int) -> tuple[float, ...]:
    """CPU us a query, and the mean and the worst recall. One call cannot mix selectors."""
    seconds, recalls = 0.0, []
    for question in questions:
        selector = faiss.IDSelectorBitmap(question.bitmap)
        lists = faiss.SearchParametersIVF(nprobe=probes, sel=selector)
        settings = faiss.IndexRefineSearchParameters(k_factor=rescored, base_index_params=lists)
        started = time.thread_time()
        _, found = index.search(question.vector[None], question.count, params=settings)
        seconds += time.thread_time() - started
        recalls.append(min(1, np.isin(question.best_rows, found).sum() / question.count))
    return 1e6 * seconds / len(questions), float(np.mean(recalls)), min(recalls)


def measure(export: Path, attributes: Path, files: list[Path], queries: int) -> None:
    """Prints the cheapest settings that reach a mean recall of 0.95, and a worst one."""
    vectors, ids = np.load(export / "item_vectors.npy").astype(np.float32), np.load(export / "item_ids.npy")
    order = np.argsort(ids)

    def rows_of(sought: np.ndarray) -> np.ndarray:
        rows = order[np.searchsorted(ids, sought, sorter=order) % len(ids)]
        return np.where(ids[rows] == sought, rows, -1)

    columns = Attributes(len(ids), [(attributes, rows_of)], [], rows_of)
    faiss.omp_set_num_threads(len(os.sched_getaffinity(0)))
    index = faiss.index_factory(vectors.shape[1], RECIPE, faiss.METRIC_INNER_PRODUCT)
    index.train(np.ascontiguousarray(vectors[:: max(1, len(vectors) // TRAINING_ROWS)]))
    index.add(vectors)
    faiss.omp_set_num_threads(1)
    for file in files:
        questions = list(_questions(export, file, queries, vectors, columns))
        efforts = itertools.product(PROBES, RESCORED)
        points = sorted((*_try(index, questions, *effort), *effort) for effort in efforts)
        for target, place in ("mean", 1), ("floor", 2):
            point = next((point for point in points if point[place] >= 0.95), points[-1])
            text = "{:.0f} us, mean recall {:.3f}, worst {:.3f}; {} probes, {} times re-scored".format(*point)
            print(f"{file.stem}, for the {target}: {text}", flush=True)
