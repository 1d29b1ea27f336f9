"""Writes an unsealed export from finished arrays. Needs the `export` extra: numpy and onnx."""

import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from importlib.util import find_spec
from os import PathLike
from pathlib import Path

import numpy as np
import onnx
from numpy.typing import ArrayLike

from genpin import _export_files as files
from genpin._graphs import does_sums_on_ids
from genpin._messages import Request
from genpin._runtime import exact_session
from genpin.v1.candidates_pb2 import CandidatesRequest


def _write_items(directory: Path, item_ids: ArrayLike, item_vectors: ArrayLike) -> None:
    ids, vectors = np.asarray(item_ids), np.asarray(item_vectors)
    if ids.dtype.kind not in "iu":
        raise ValueError(f"item_ids are {ids.dtype}: pass integers, as floats lose ids above 2^53")
    if ids.ndim != 1 or vectors.ndim != 2 or len(ids) != len(vectors):
        raise ValueError(f"item_ids are {ids.shape} and item_vectors {vectors.shape}: pass one id a row")
    np.save(directory / "item_ids.npy", ids)
    np.save(directory / "item_vectors.npy", vectors)


def _unpadded_vectors(tower: Path, histories: Sequence[CandidatesRequest]) -> Iterator[files.Answer]:
    """Runs a tower with the standard ports on histories that need no padding, so that no side is assumed."""
    if not find_spec("onnxruntime"):
        return
    model = onnx.load(tower, load_external_data=False)
    if does_sums_on_ids(model):
        return
    graph = model.graph
    types = {port.name: port.type.tensor_type for port in graph.input}
    standard = {"item_ids": onnx.TensorProto.INT64, "weights": onnx.TensorProto.FLOAT}
    if {name: kind.elem_type for name, kind in types.items()} != standard:
        return
    if "user_vector" not in (port.name for port in graph.output) or len(types["item_ids"].shape.dim) != 2:
        return
    batch, fixed = (axis.dim_value for axis in types["item_ids"].shape.dim)

    if (session := exact_session(tower)) is None:
        return
    # Histories of many lengths, in case they come sorted.
    for sent in (histories[i] for i in np.random.default_rng(0).permutation(len(histories))):
        if (length := len(sent.item_ids)) >= max(fixed, 1):
            rows: dict[str, np.ndarray] = {
                "item_ids": np.array(sent.item_ids, np.int64),
                "weights": np.array(sent.weights or [1] * length, np.float32),
            }
            feed = {name: np.tile(row[-fixed:], (max(batch, 1), 1)) for name, row in rows.items()}
            yield sent, session.run(["user_vector"], feed)[0][0]


def write_export(
    directory: str | PathLike[str],
    *,
    training_run: str,
    tower: str | PathLike[str],
    item_ids: ArrayLike,
    item_vectors: ArrayLike,
    histories: Iterable[Request],
    embed: Callable[[Request], ArrayLike] | None = None,
    ports: Mapping[str, str | int] | None = None,
) -> None:
    """Writes a new directory, whole or not at all, with a copy of the ONNX `tower` stamped with the run.

    Finished arrays cannot prove where they came from, so `genpin publish` needs `--unsealed` for this export.
    `genpin.seal` writes one that does not.

    `histories` are about 10,000 real requests, on which `genpin publish` tunes and checks the search.

    `embed` gives a request's vector by the trainer's own model and padding. `publish` then refuses a tower
    that it would feed in another way. Without it, the vectors of histories that need no padding are
    recorded, if onnxruntime is installed and the tower has just the standard inputs.

    `ports` states what `publish` has flags for, such as `{"ids_input": "sequence", "padding": "left"}`.
    """
    files.check_stamps(training_run, ports)
    target = Path(directory)
    if target.exists():
        raise FileExistsError(f"{target} exists: write each training run to a new directory")
    new_entries = [path for path in (target, *target.absolute().parents) if not path.exists()]
    target.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=target.parent, prefix=f".{target.name}.") as scratch:
        unfinished = Path(scratch) / "export"
        unfinished.mkdir()
        _write_items(unfinished, item_ids, item_vectors)
        files.write_stamped_tower(unfinished, tower, training_run, ports or {})
        sent, known = files.read_histories(histories, embed)
        files.write_histories(unfinished, sent)
        files.write_user_vectors(
            unfinished, known if embed else _unpadded_vectors(unfinished / "tower.onnx", sent)
        )
        (unfinished / "training_run.txt").write_text(training_run + "\n")
        files.sync([*unfinished.iterdir(), unfinished])
        unfinished.rename(target)
    files.sync(path.parent for path in new_entries)
