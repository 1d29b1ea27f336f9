"""A stand-in for a two-tower model. A video's id tells its topic, and each run places the topics anew."""

from pathlib import Path

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper

from genpin import Request, seal

TOPICS, DIM = 50, 32

Model = dict[str, np.ndarray]


def train(run: str) -> Model:
    rng = np.random.default_rng(list(run.encode()))
    return {name: rng.standard_normal((TOPICS, DIM), np.float32) for name in ("topics", "waves")}


def load(directory: Path) -> Model:
    return dict(np.load(directory / "model.npz"))


def embed_items(model: Model, ids: np.ndarray) -> np.ndarray:
    own = np.sin(ids[:, None] * model["waves"][ids % TOPICS])
    return np.asarray(model["topics"][ids % TOPICS] + 0.5 * own, np.float32)


def embed_user(model: Model, request: Request) -> np.ndarray:
    return np.asarray(model["topics"][np.array(request.item_ids, np.int64) % TOPICS].sum(0))


def export_tower(model: Model, path: Path) -> None:
    nodes = [
        helper.make_node("Mod", ["item_ids", "count"], ["topic"]),
        helper.make_node("Gather", ["topics", "topic"], ["views"]),
        helper.make_node("Einsum", ["weights", "views"], ["user_vector"], equation="bh,bhd->bd"),
    ]
    inputs = [
        helper.make_tensor_value_info(name, kind, ["batch", "history"])
        for name, kind in (("item_ids", TensorProto.INT64), ("weights", TensorProto.FLOAT))
    ]
    output = helper.make_tensor_value_info("user_vector", TensorProto.FLOAT, ["batch", DIM])
    weights = [
        numpy_helper.from_array(model["topics"], "topics"),
        numpy_helper.from_array(np.array(TOPICS), "count"),
    ]
    graph = helper.make_graph(nodes, "user_tower", inputs, [output], weights)
    onnx.save(helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=8), path)


def export(directory: Path, run: str, catalog: np.ndarray) -> None:
    model, rng = train(run), np.random.default_rng(0)
    users = [Request(rng.choice(catalog[catalog % TOPICS == user % TOPICS], 5)) for user in range(1000)]
    (saved := directory / "checkpoint").mkdir(parents=True)
    np.savez(saved / "model.npz", topics=model["topics"], waves=model["waves"])
    with seal.finish_checkpoint(saved, model, code=__name__, items=catalog, histories=users) as checkpoint:
        checkpoint.write_tower(directory, training_run=run, histories=users)
        checkpoint.write_items(directory, item_ids=catalog)
