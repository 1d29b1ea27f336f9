"""Finds another checkpoint's weights in an exported graph. See journal/bugs/B933-stale-graph-sealed.md."""

import tempfile
from collections.abc import Callable, Iterator
from hashlib import sha256
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from onnx import numpy_helper

from genpin._graphs import constants
from genpin._models import matrices, shifted

# Matrices that are correlated so, over so many different values, have one origin. A mask has fewer values.
_LEAST_CORRELATION = 0.9
_LEAST_VALUES = 32
_SAMPLE_SIDE = 64
_BLOCK_VALUES = 1 << 18
# Leaves room for a few steps of float32 arithmetic in the exporter.
_LEAST_ERROR = 2.0**-19


def _graph_matrices(path: Path) -> Iterator[tuple[str, np.ndarray]]:
    for tensor in constants(onnx.load(path).graph):
        if sum(side > 1 for side in tensor.dims) >= 2 and tensor.data_type != onnx.TensorProto.STRING:
            yield tensor.name, numpy_helper.to_array(tensor)


def _digest(matrix: np.ndarray) -> bytes:
    return sha256(np.ascontiguousarray(matrix).reshape(-1).view(np.uint8).data).digest()


def _alignments(found: np.ndarray, own: np.ndarray) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """Each way of laying one on the other. A table may have gained rows at its end."""
    if min(found.size, own.size) < _LEAST_VALUES or own.dtype.kind in "SU":
        return
    found, own = (it.reshape(len(it.squeeze()), -1) for it in (found, own))
    for turned in found, found.T:
        if turned.shape[1] == own.shape[1]:
            yield turned[: len(own)], own[: len(turned)]


def _resembles(found: np.ndarray, own: np.ndarray) -> bool:
    grid = tuple(slice(None, None, max(1, side // _SAMPLE_SIDE)) for side in own.shape)
    a, b = (it[grid].astype(np.float64).ravel() for it in (found, own))
    return bool(np.corrcoef(a, b)[0, 1] > _LEAST_CORRELATION) and len(np.unique(a)) >= _LEAST_VALUES


def _rounding(values: np.ndarray) -> np.ndarray:
    """The most by which a value of each row was rounded. It goes by the bits in use, whatever the type."""
    if values.dtype.kind in "iu":
        return np.full(len(values), 0.5)
    floats = values.astype(np.float32)
    bits = int(np.bitwise_or.reduce(floats.view(np.uint32), axis=None)) | 1 << 23
    least = 2.0**-24 if bits % (1 << 13) == 0 else 0  # Half precision has no finer step.
    return np.asarray(max((bits & -bits) / 2**24, _LEAST_ERROR) * np.abs(floats).max(1) + least)


def _rows_follow(found: np.ndarray, own: np.ndarray) -> bool:
    """Whether each row is the model's but for a scale, an offset and rounding."""
    y, x = (it - it.mean(1, np.float64, keepdims=True) for it in (found, own))
    scales = np.nan_to_num((x * y).sum(1) / (x * x).sum(1))
    # The fitted line has an error of its own.
    return not (np.abs(y - scales[:, None] * x).max(1) > 3 * _rounding(found)).any()


def _follows(found: np.ndarray, own: np.ndarray) -> bool:
    """Whether a cast, quantising or folding in a normalisation makes `found` of `own`."""
    blocks = min(len(own), 1 + own.size // _BLOCK_VALUES)
    return all(
        np.array_equal(a, b) or _rows_follow(a, b) or _rows_follow(a.T, b.T)
        for a, b in zip(np.array_split(found, blocks), np.array_split(own, blocks), strict=True)
    )


def _near_misses(path: Path, model: Any) -> dict[bytes, str]:
    """The graph's matrices that resemble one of the model's and follow from none, by their digests."""
    unexplained, near = dict(enumerate(_graph_matrices(path))), set()
    with np.errstate(all="ignore"):
        for own in matrices(model):
            for place, (_, found) in list(unexplained.items()):
                if pairs := [pair for pair in _alignments(found, own) if _resembles(*pair)]:
                    near.add(place)
                if any(_follows(*pair) for pair in pairs):
                    del unexplained[place]
    return {
        _digest(found): f"{name!r} of shape {list(found.shape)}"
        for place, (name, found) in unexplained.items()
        if place in near
    }


def _after_a_change(model: Any, export: Callable[[Any, Path], object], scratch: Path) -> set[bytes]:
    """The digests of the matrices that `export` makes of other weights."""
    true = shifted(model, 0)
    with tempfile.TemporaryDirectory(dir=scratch) as first, tempfile.TemporaryDirectory(dir=scratch) as last:
        try:
            export(shifted(model, 1), Path(first) / "tower.onnx")
            return {_digest(found) for _, found in _graph_matrices(Path(first) / "tower.onnx")}
        finally:
            # It may have loaded what it was given into the live model, or kept a copy of the file.
            export(true, Path(last) / "tower.onnx")


def check_graph(path: Path, model: Any, export: Callable[[Any, Path], object]) -> None:
    """Fails if the graph has nearly the model's weights, and `export` did not make them from it."""

    def refusal(digest: bytes) -> ValueError:
        return ValueError(
            f"the graph's weights {suspects[digest]} are nearly the model's, as those of another checkpoint "
            "are: export must save the model that it is given, and no earlier file or model"
        )

    if not (suspects := _near_misses(path, model)):
        return
    try:
        stale = suspects.keys() & _after_a_change(model, export, path.parent)
    except Exception as error:
        raise refusal(min(suspects)) from error
    if stale:
        raise refusal(min(stale))
