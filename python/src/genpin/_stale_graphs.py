"""Proves that an export saves the model that it is given. See journal/bugs/B933-stale-graph-sealed.md."""

import tempfile
from collections.abc import Callable, Iterator
from hashlib import sha256
from pathlib import Path
from types import ModuleType
from typing import Any

import numpy as np
import onnx
from onnx import numpy_helper

from genpin._arrays import as_array, is_torch
from genpin._graphs import constants

# Tensors that are correlated so, over so many different values, have one origin. A mask has fewer values.
_LEAST_CORRELATION = 0.9
_LEAST_VALUES = 32
_SAMPLE_SIDE = 64

_REMEDY = (
    "export_tower must save the model that it is given, and no earlier file or other model. "
    "load must return one whose weights are NumPy's or PyTorch's, or that has Keras's set_weights"
)


def _change_weights(value: Any, change: Callable[[Any], Any], seen: dict[int, tuple[Any, Any]]) -> Any:
    """Puts `change(weights)` in place of each float array that `value` holds, and writes to none of them."""
    if isinstance(value, str | int | float | type | ModuleType):
        return value
    if id(value) in seen:
        return seen[id(value)][1]
    changed = value
    seen[id(value)] = value, changed  # which also keeps its id from being reused
    if isinstance(value, np.ndarray):
        changed = change(value) if value.dtype.kind == "f" and value.ndim else value
    elif is_torch(value, "Tensor"):
        if value.is_floating_point() and value.ndim and "strided" in str(value.layout) and not value.is_meta:
            value.data = change(value.data)
    elif isinstance(value, tuple):
        members = [_change_weights(member, change, seen) for member in value]
        if any(new is not old for new, old in zip(members, value)):
            changed = getattr(value, "_make", tuple)(members)
    elif isinstance(value, dict | list):
        for key, member in list(value.items() if isinstance(value, dict) else enumerate(value)):
            if (new := _change_weights(member, change, seen)) is not member:
                value[key] = new
    elif isinstance(value, np.lib.npyio.NpzFile):  # which reads its file at each look-up
        changed = _change_weights(dict(value), change, seen)
    elif hasattr(type(value), "set_weights"):
        value.set_weights(_change_weights(value.get_weights(), change, seen))
    else:
        if is_torch(value, "nn.Module"):
            _change_weights(list(value.parameters()), change, seen)  # A scripted module has no attributes.
        _change_weights(getattr(value, "__dict__", None), change, seen)
    seen[id(value)] = value, changed
    return changed


def digest_of_weights(model: Any) -> bytes:
    digest = sha256()

    def add(own: Any) -> Any:
        digest.update(np.ascontiguousarray(as_array(own)).reshape(-1).view(np.uint8).data)
        return own

    _change_weights(model, add, {})
    return digest.digest()


def have_same_weights(graph: Path, other: Path) -> bool:
    return {it[0] for it in _tensors(graph)} == {it[0] for it in _tensors(other)}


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


def export_checked(load: Callable[[], Any], export: Callable[[Any, Path], object], path: Path) -> None:
    """Has `export` save a model at `path`, and fails unless the graph's weights come from the model.

    It then has another saved, whose floats have moved on by one place and so keep their range. What is the
    same in both graphs does not come from the model.
    """
    export(load(), path)
    if not path.is_file():
        raise ValueError("export_tower wrote no file: save the graph at the path that it is given")
    weights = []

    def shift(own: Any) -> Any:
        weights.append(own)
        return np.roll(own, 1) if isinstance(own, np.ndarray) else own.roll(1)

    with tempfile.TemporaryDirectory(dir=path.parent) as scratch:
        export(_change_weights(load(), shift, {}), Path(scratch) / path.name)
        from_other = {digest for digest, _, _ in _tensors(Path(scratch) / path.name)}

    tensors = list(_tensors(path))
    fixed = [(name, values) for digest, name, values in tensors if digest in from_other]
    if len(fixed) == len(tensors):
        raise ValueError(
            f"the graph's weights stay the same when the model's change, so they may be those of another "
            f"checkpoint: {_REMEDY}"
        )
    for own in map(as_array, weights):
        for name, found in fixed:
            if any(_nearly(*pair) for pair in _alignments(found, own)):
                raise ValueError(
                    f"the graph's weights {name!r} of shape {list(found.shape)} do not come from the model, "
                    f"and are nearly its own, as those of another checkpoint are: {_REMEDY}"
                )
