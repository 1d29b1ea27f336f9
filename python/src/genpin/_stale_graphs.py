"""Proves that an export saves the model that it is given. See journal/bugs/B933-stale-graph-sealed.md."""

import tempfile
from collections.abc import Callable, Iterator
from hashlib import sha256
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from onnx import numpy_helper

from genpin._checkpoints import Snapshot
from genpin._graphs import constants
from genpin._models import shifted, weights_of

# Tensors that are correlated so, over so many different values, have one origin. A mask has fewer values.
_LEAST_CORRELATION = 0.9
_LEAST_VALUES = 32
_SAMPLE_SIDE = 64

_REMEDY = (
    "export must save the model that it is given, and no earlier file or other model. "
    "If that is a list of arrays, load them first, as with Keras's set_weights"
)


def _tensors(path: Path) -> Iterator[tuple[bytes, str, np.ndarray]]:
    """The digest, name and values of each of the graph's constants."""
    for tensor in constants(onnx.load(path).graph):
        if tensor.data_type != onnx.TensorProto.STRING:
            values = numpy_helper.to_array(tensor)
            digest = sha256(np.ascontiguousarray(values).reshape(-1).view(np.uint8).data).digest()
            yield digest, tensor.name, values


def _alignments(found: np.ndarray, own: np.ndarray) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """Each way of laying one on the other. A table may have gained rows at its end."""
    if min(found.size, own.size) < _LEAST_VALUES or own.dtype.kind != "f":
        return
    found, own = (it.reshape(len(it.squeeze()), -1) for it in (found, own))
    if found.shape[1] == 1 and found.dtype.kind in "iu":
        return  # A range of positions resembles any rising weights.
    for turned in found, found.T:
        if turned.shape[1] == own.shape[1]:
            yield turned[: len(own)], own[: len(turned)]


def _nearly(found: np.ndarray, own: np.ndarray) -> bool:
    grid = tuple(slice(None, None, max(1, side // _SAMPLE_SIDE)) for side in own.shape)
    a, b = (it[grid].astype(np.float64).ravel() for it in (found, own))
    with np.errstate(all="ignore"):
        alike = len(np.unique(a)) >= _LEAST_VALUES and np.corrcoef(a, b)[0, 1] > _LEAST_CORRELATION
    return bool(alike) and not np.array_equal(found, own)


def export_checked(model: Any, export: Callable[[Any, Path], object], path: Path) -> None:
    """Has `export` save `model` at `path`, and fails unless the graph's weights come from the model.

    It first has other weights saved. What is the same in both graphs does not come from the model.
    """
    snapshot, other = Snapshot(model), shifted(model, 1)
    try:
        with tempfile.TemporaryDirectory(dir=path.parent) as scratch:
            export(other, Path(scratch) / path.name)
            from_other = {digest for digest, _, _ in _tensors(Path(scratch) / path.name)}
    finally:
        # It may load what it is given into the live model, so its last call must have the true weights.
        export(model if snapshot.is_intact() else shifted(other, -1), path)
    del other

    tensors = list(_tensors(path))
    fixed = [(name, values) for digest, name, values in tensors if digest in from_other]
    if len(fixed) == len(tensors):
        raise ValueError(
            f"the graph's weights stay the same when the model's change, so they may be those of another "
            f"checkpoint: {_REMEDY}"
        )
    for own in weights_of(model):
        for name, found in fixed:
            if any(_nearly(*pair) for pair in _alignments(found, own)):
                raise ValueError(
                    f"the graph's weights {name!r} of shape {list(found.shape)} do not come from the model, "
                    f"and are nearly its own, as those of another checkpoint are: {_REMEDY}"
                )
