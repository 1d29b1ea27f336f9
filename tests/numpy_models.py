"""The small models that pipeline.py trains, and their checkpoints' code."""

import numpy as np
import onnx
import towers
from towers import DIM, ITEMS, TOPIC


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
        return self.get("served", self["items"])[ids % ITEMS]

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


def save(model, directory):
    np.savez(directory / f"{type(model).__name__}.npz", **model)


def load(directory):
    (path,) = directory.glob("*.npz")
    model = globals()[path.stem]()
    model.update(np.load(path))
    return model


def embed_items(model, ids):
    return model.embed_items(ids)


def embed_user(model, request):
    return model.embed_user(request)


def export_tower(model, path):
    model.export(path)
