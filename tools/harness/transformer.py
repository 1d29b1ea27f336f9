"""A costly tower: the reference one, nudged by two layers of self-attention over the newest 200 views.

Those take 200 MFLOP a request. Their random weights move the vector so little that searches stay realistic.
"""

import dataclasses
import shutil
from pathlib import Path

import numpy as np
import onnx
from onnx import helper, numpy_helper

from harness.export import Export
from make_export import DIM

VIEWS, LAYERS, HEADS, INNER = 200, 2, 2, 512
NUDGE = 0.2  # of the vector's length


def with_transformer(export: Export) -> Export:
    """An unsealed copy with that tower, which is made once and kept beside the export."""
    directory = export.directory.with_name(f"{export.directory.name}-transformer")
    if not directory.exists():
        unfinished = directory.with_suffix(".unfinished")
        shutil.rmtree(unfinished, ignore_errors=True)
        _write_tower(export.tower, Export(export.directory).unsealed_copy(unfinished).tower)
        (unfinished / "publish_flags.txt").write_text("--unsealed")
        unfinished.rename(directory)
    return dataclasses.replace(export, directory=directory)


def _write_tower(reference: Path, out: Path) -> None:
    tower, rng = onnx.load(reference), np.random.default_rng(0)
    graph = tower.graph
    graph.node[-1].output[0] = "reference_vector"
    for history in graph.input:
        history.type.tensor_type.shape.dim[1].dim_value = VIEWS

    def named(value: object) -> str:
        if isinstance(value, str):
            return value
        array = np.asarray(value)
        array = array.astype(np.float32) if array.dtype == np.float64 else array
        graph.initializer.append(numpy_helper.from_array(array, f"constant{len(graph.initializer)}"))
        return str(graph.initializer[-1].name)

    def op(kind: str, *inputs: object, **attributes: int | list[int]) -> str:
        node = helper.make_node(kind, list(map(named, inputs)), [f"step{len(graph.node)}"])
        node.attribute.extend(helper.make_attribute(*each) for each in attributes.items())
        graph.node.append(node)
        return str(node.output[0])

    def linear(x: str, rows: int = DIM, columns: int = DIM) -> str:
        return op("MatMul", x, rng.normal(0, rows**-0.5, (rows, columns)))

    def norm(x: str) -> str:
        return op("LayerNormalization", x, np.ones(DIM))

    def heads(x: str, *order: int) -> str:
        return op("Transpose", op("Reshape", linear(x), [0, 0, HEADS, DIM // HEADS]), perm=list(order))

    causal = np.triu(np.full((VIEWS, VIEWS), -1e4), 1)
    x = op("Add", op("Mul", "embedded", 0.05), rng.normal(0, 0.1, (VIEWS, DIM)))
    for _ in range(LAYERS):
        y = norm(x)
        scores = op("Mul", op("MatMul", heads(y, 0, 2, 1, 3), heads(y, 0, 2, 3, 1)), (DIM / HEADS) ** -0.5)
        mixed = op("MatMul", op("Softmax", op("Add", scores, causal)), heads(y, 0, 2, 1, 3))
        x = op("Add", x, linear(op("Reshape", op("Transpose", mixed, perm=[0, 2, 1, 3]), [0, 0, DIM])))
        x = op("Add", x, linear(op("Relu", linear(norm(x), DIM, INNER)), INNER, DIM))
    nudge = op("Mul", norm(op("Squeeze", op("MatMul", "share_row", x), [1])), NUDGE / DIM**0.5)
    op("LpNormalization", op("Add", "reference_vector", nudge), axis=1, p=2)
    graph.node[-1].output[0] = "user_vector"
    out.with_suffix(".data").unlink(missing_ok=True)  # Saving would append to it.
    onnx.save(tower, out, save_as_external_data=True, location=out.with_suffix(".data").name)
