"""Small exports whose towers are written as ONNX text, to be varied one line at a time."""

import json
import uuid

import numpy as np
import onnx
from onnx import numpy_helper

from harness.export import Export

ITEMS, DIM, TOPIC = 2000, 32, 50

# Leaves `views` [batch, history, DIM], and their weighted sum in `pooled` [batch, DIM].
POOLING = """
    row = Mod(item_ids, rows)
    views = Gather(table, row)
    weight_row = Unsqueeze(weights, one)
    pooled_row = MatMul(weight_row, views)
    pooled = Squeeze(pooled_row, one)
"""


def item_vectors(seed=0):
    rng = np.random.default_rng(seed)
    centres = rng.standard_normal((ITEMS // TOPIC, DIM)).repeat(TOPIC, 0)
    return ((centres + rng.standard_normal((ITEMS, DIM))) / 8).astype(np.float32)


def history_inputs(batch="batch", history="history"):
    return f"int64[{batch},{history}] item_ids, float[{batch},{history}] weights"


def tower(
    body="user_vector = Identity(pooled)",
    inputs=None,
    output=f"float[batch,{DIM}] user_vector",
    run="run",
    pooling=POOLING,
    functions="",
    **weights,
):
    """`body` follows the pooling. Keyword arguments add or replace weights."""
    model = onnx.parser.parse_model(
        f"""<ir_version: 10, opset_import: ["" : 20, "local" : 1]>
        tower ({inputs or history_inputs()}) => ({output}) {{ {pooling} {body} }} {functions}"""
    )
    defaults = {"table": item_vectors(), "rows": np.int64(ITEMS), "zero": [0], "one": [1], "two": [2]}
    for name, value in (defaults | weights).items():
        model.graph.initializer.append(numpy_helper.from_array(np.asarray(value), name))
    if run:
        onnx.helper.set_model_props(model, {"training_run": run})
    return model


def histories(count=300, seed=1):
    rng = np.random.default_rng(seed)
    for _ in range(count):
        length = rng.integers(1, 40)
        watched = rng.integers(ITEMS // TOPIC) * TOPIC + rng.integers(TOPIC, size=length)
        yield {"item_ids": watched.tolist(), "weights": np.round(rng.uniform(0.1, 1, length), 2).tolist()}


def write_lines(path, requests):
    path.write_text("".join(json.dumps(request) + "\n" for request in requests))


def write_export(directory, model, requests=None, run="run"):
    directory.mkdir(exist_ok=True)
    export = Export(directory)
    onnx.save(model, export.tower, save_as_external_data=True, location="tower.data", size_threshold=100)
    np.save(export.vectors, item_vectors())
    np.save(export.ids, np.arange(ITEMS))
    (directory / "training_run.txt").write_text(run)
    # Tests vary one half, and keep the other. test_one_run.py publishes without these.
    (directory / "publish_flags.txt").write_text("--frozen-item-tower --frozen-user-tower")
    requests = list(requests or histories())
    write_lines(export.histories, requests)
    write_lines(export.requests, requests)
    return export


def write_run(directory, model, requests=None):
    """An export with a run name of its own, so that one cluster may take many."""
    run = uuid.uuid4().hex
    metadata = {entry.key: entry.value for entry in model.metadata_props}
    onnx.helper.set_model_props(model, metadata | {"training_run": run})
    return write_export(directory / "export", model, requests, run)


def rename(export, run):
    model = onnx.load(export.tower, load_external_data=False)
    onnx.helper.set_model_props(model, {"training_run": run})
    onnx.save(model, export.tower)
    (export.directory / "training_run.txt").write_text(run)


def dense_tower(megabytes, seed=0):
    """With so many weights that every run computes with, in matrices of 512 KiB."""
    rng, width = np.random.default_rng(seed), (512 << 10) // (4 * DIM)
    body, weights = "h0 = Identity(pooled)", {}
    for i in range(megabytes):
        weights[f"a{i}"] = (rng.standard_normal((DIM, width)) / 100).astype(np.float32)
        weights[f"b{i}"] = (rng.standard_normal((width, DIM)) / 3000).astype(np.float32)
        body += f" x{i} = MatMul(h{i}, a{i}) y{i} = Tanh(x{i}) z{i} = MatMul(y{i}, b{i})"
        body += f" h{i + 1} = Add(h{i}, z{i})"
    return tower(f"{body} user_vector = Identity(h{megabytes})", **weights)
