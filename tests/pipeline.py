"""A training pipeline that seals its exports: a trainer, saved checkpoints, and an item job in parts."""

import pickle
import sys
from functools import cache, lru_cache
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy_models import NumpyInterests, NumpyModel
from towers import ITEMS, TOPIC

from genpin import Request, seal

__all__ = ["NumpyInterests", "NumpyModel"]

PARTS = 16
PART = "part-{:05}-3f2b8c1e-7a4d-4e0b-9c55-0d6f1a2b3c4d-c000.snappy.parquet"


def catalog(hour):
    """Each hour brings a new video to every topic, and retires one."""
    place = np.arange(ITEMS) % TOPIC
    return np.flatnonzero((hour <= place) & (place < TOPIC - 10 + hour))


def sessions(hour, count, rng):
    """Nine views of one topic for each user."""
    topics = catalog(hour).reshape(ITEMS // TOPIC, -1)
    return topics[rng.integers(len(topics), size=(count, 1)), rng.integers(topics.shape[1], size=(count, 9))]


def trained(model, hour, steps=10, frozen=None):
    """The next checkpoint, after a warm start."""
    following, rng = pickle.loads(pickle.dumps(model)), np.random.default_rng([hour, steps])
    following.fit((sessions(hour, 256, rng) for _ in range(steps)), frozen)
    return following


def sample(hour):
    return [Request(views.tolist()) for views in sessions(hour, 1000, np.random.default_rng(hour))]


_scratch = cache(TemporaryDirectory)


@cache
def _saved(pickled):
    model, directory = pickle.loads(pickled), Path(mkdtemp(dir=_scratch().name))
    code = sys.modules[type(model).__module__]
    code.save(model, directory)
    return seal.finish_checkpoint(
        directory, model, code=code, items=range(ITEMS), histories=sample(0)
    ).directory


_opened = lru_cache(3)(seal.Checkpoint)  # Each may hold a process.


def checkpoint_of(model):
    return _opened(_saved(pickle.dumps(model)))


def write_tower(directory, model, hour, run):
    checkpoint_of(model).write_tower(directory, training_run=run, histories=sample(hour))


def write_items(directory, model, ids):
    checkpoint_of(model).write_items(directory, item_ids=ids)
    return "--vectors", directory / "item_vectors.npy", "--ids", directory / "item_ids.npy"


def embed(model, ids):
    return checkpoint_of(model).embed(ids)


def write_part(directory, number, rows):
    pq.write_table(pa.table(rows.to_arrow()), directory / PART.format(number))


def run_job(directory, model, ids):
    """Like Spark's dynamic overwrite, it writes no _SUCCESS."""
    directory.mkdir(exist_ok=True)
    for number, own in enumerate(np.array_split(ids, PARTS)):
        write_part(directory, number, embed(model, own))
    (directory / "_seal.json").write_text(seal.catalog_seal(checkpoint_of(model).id, ids))
    return "--vectors", directory
