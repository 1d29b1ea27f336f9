"""A training pipeline that seals its exports: a trainer, saved checkpoints, and an item job in parts."""

import pickle
from importlib.util import find_spec

import numpy as np
import onnx
import pyarrow as pa
import pyarrow.parquet as pq
import towers
from towers import DIM, ITEMS, TOPIC

from genpin import Request, seal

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


class NumpyModel(dict):
    """Two tables under a softmax."""

    def __init__(self, seed=0):
        tables = np.random.default_rng(seed).standard_normal((2, ITEMS, DIM), np.float32) / 10
        super().__init__(views=tables[0], items=tables[1])

    def fit(self, batches, frozen=None):
        for batch in batches:
            users = self["views"][batch[:, :-1]].sum(1)
            errors = np.exp((scores := users @ self["items"].T) - scores.max(1, keepdims=True))
            errors /= errors.sum(1, keepdims=True)
            errors[np.arange(len(batch)), batch[:, -1]] -= 1
            if frozen != "user":
                np.subtract.at(self["views"], batch[:, :-1], 0.03 * (errors @ self["items"])[:, None])
            if frozen != "item":
                self["items"] -= 0.03 * errors.T @ users

    def embed_items(self, ids):
        return self["items"][ids % ITEMS]

    def embed_user(self, request):
        return self["views"][request.item_ids].sum(0)

    def export(self, path):
        onnx.save(towers.tower(run=None, table=self["views"]), path)


class NumpyInterests(dict):
    """A user has four vectors, each the sum of the views of a quarter of the topics."""

    def __init__(self, seed=0):
        super().__init__(items=towers.item_vectors(seed))

    def embed_items(self, ids):
        return self["items"][ids % ITEMS]

    def embed_user(self, request):
        ids = np.array(request.item_ids, int)
        return (ids // TOPIC % 4 == np.arange(4)[:, None]).astype(np.float32) @ self["items"][ids]

    def export(self, path):
        pooling = """
            row = Mod(item_ids, rows)
            views = Gather(table, row)
            interest = Gather(interests, row)
            interest_row = Unsqueeze(interest, one)
            own = Equal(interest_row, all_interests)
            shares = Cast<to=1>(own)
            weight_row = Unsqueeze(weights, one)
            own_weights = Mul(shares, weight_row)
        """
        tower = towers.tower(
            "user_vector = MatMul(own_weights, views)",
            output=f"float[batch,4,{DIM}] user_vector",
            run=None,
            pooling=pooling,
            table=self["items"],
            interests=np.arange(ITEMS) // TOPIC % 4,
            all_interests=np.arange(4)[:, None],
        )
        onnx.save(tower, path)


MODELS = {"numpy": NumpyModel}
if find_spec("torch"):
    from torch_models import TORCH_MODELS

    MODELS |= TORCH_MODELS


def loaded(model):
    """What another process gets from its checkpoint."""
    return pickle.loads(pickle.dumps(model))


def trained(model, hour, steps=10, frozen=None):
    """The next checkpoint, after a warm start."""
    following, rng = loaded(model), np.random.default_rng([hour, steps])
    following.fit((sessions(hour, 256, rng) for _ in range(steps)), frozen)
    return following


def write_tower(directory, model, hour, run, **options):
    sample = [Request(views.tolist()) for views in sessions(hour, 1000, np.random.default_rng(hour))]
    options = {"export": type(model).export, "embed": type(model).embed_user} | options
    return seal.write_tower(directory, model, training_run=run, histories=sample, **options)


def write_items(directory, model, ids):
    seal.write_items(directory, loaded(model), item_ids=ids, embed=type(model).embed_items)
    return "--vectors", directory / "item_vectors.npy", "--ids", directory / "item_ids.npy"


def embed(model, ids):
    (rows,) = seal.embed_rows(loaded(model), [ids], type(model).embed_items)
    return rows


def write_part(directory, number, rows):
    pq.write_table(pa.table(rows.to_arrow()), directory / PART.format(number))


def run_job(directory, model, ids):
    """Like Spark's dynamic overwrite, it writes no _SUCCESS."""
    directory.mkdir(exist_ok=True)
    for number, own in enumerate(np.array_split(ids, PARTS)):
        write_part(directory, number, embed(model, own))
    (directory / "_seal.json").write_text(seal.catalog_seal(seal.checkpoint_id(model), ids))
    return "--vectors", directory
