"""Writes what training hands to genpin. Needs the `export` extra: numpy and onnx."""

import json
import os
import shutil
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from importlib.util import find_spec
from itertools import count, islice
from os import PathLike
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from google.protobuf.json_format import MessageToDict
from numpy.typing import ArrayLike
from onnx.external_data_helper import set_external_data

from genpin._graphs import does_sums_on_ids, initializers
from genpin._messages import Request, encode
from genpin._runtime import exact_session
from genpin.v1.candidates_pb2 import CandidatesRequest

_KNOWN_VECTORS = 64
_LEAST_EXTERNAL_BYTES = 1024
_PORTS = {
    "ids_input",
    "weights_input",
    "mask_input",
    "padding_mask_input",
    "length_input",
    "output",
    "padding",
    "padding_id",
}

_Answer = tuple[CandidatesRequest, ArrayLike]


def _write_items(directory: Path, item_ids: ArrayLike, item_vectors: ArrayLike) -> None:
    ids, vectors = np.asarray(item_ids), np.asarray(item_vectors)
    if ids.dtype.kind not in "iu":
        raise ValueError(f"item_ids are {ids.dtype}: pass integers, as floats lose ids above 2^53")
    if ids.ndim != 1 or vectors.ndim != 2 or len(ids) != len(vectors):
        raise ValueError(f"item_ids are {ids.shape} and item_vectors {vectors.shape}: pass one id a row")
    np.save(directory / "item_ids.npy", ids)
    np.save(directory / "item_vectors.npy", vectors)


def _write_tower(
    directory: Path, tower: str | PathLike[str], training_run: str, ports: Mapping[str, object]
) -> None:
    model = onnx.load(Path(tower))
    metadata = {entry.key: entry.value for entry in model.metadata_props}
    if metadata.setdefault("training_run", training_run) != training_run:
        raise ValueError(
            f"{tower} is from training run {metadata['training_run']!r}, not {training_run!r}: "
            "export the tower and the item vectors from the same run"
        )
    onnx.helper.set_model_props(model, metadata | {key: str(value) for key, value in ports.items()})
    # Not by onnx.save's own options, which fail if the working directory has a file of that name.
    for weights in initializers(model.graph):
        if len(weights.raw_data) >= _LEAST_EXTERNAL_BYTES:
            set_external_data(weights, "tower.data")
    onnx.save(model, directory / "tower.onnx")
    for data in directory.glob("tower.data"):  # onnx makes it private, whatever the umask.
        shutil.copymode(directory / "tower.onnx", data)


def _as_json(request: CandidatesRequest) -> dict[str, Any]:
    return {"item_ids": [], **MessageToDict(request, preserving_proto_field_name=True)}


def _places(histories: Iterable[Request]) -> Iterator[int]:
    """Each one's place in a uniform sample, since they may come sorted. Of an iterator, it is a reservoir."""
    random = np.random.default_rng(0)
    if isinstance(histories, Sequence):
        return map(int, np.argsort(random.permutation(len(histories))))
    return (seen if seen < _KNOWN_VECTORS else int(random.integers(seen + 1)) for seen in count())


def _read(
    histories: Iterable[Request], embed: Callable[[Request], ArrayLike] | None
) -> tuple[list[CandidatesRequest], list[_Answer]]:
    """Is done with each request before it takes the next, for which an iterator may fill the same arrays."""
    sent: list[CandidatesRequest] = []
    answers: dict[int, _Answer] = {}
    for request, place in zip(histories, _places(histories), strict=False):
        sent.append(encode(request))
        if embed and place < _KNOWN_VECTORS:
            answers[place] = sent[-1], np.asarray(embed(request), np.float32).copy()
    return sent, [answers[place] for place in sorted(answers)]


def _write_histories(directory: Path, histories: Iterable[CandidatesRequest]) -> None:
    with (directory / "histories.jsonl").open("w") as out:
        for request in histories:
            out.write(json.dumps(_as_json(request), separators=(",", ":")) + "\n")


def _unpadded_vectors(tower: Path, histories: Sequence[CandidatesRequest]) -> Iterator[_Answer]:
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


def _write_vectors(directory: Path, known: Iterable[_Answer]) -> None:
    answers: list[dict[str, Any]] = [
        {"request": _as_json(request), "user_vector": np.asarray(vector, np.float32).ravel().tolist()}
        for request, vector in islice(known, _KNOWN_VECTORS)
    ]
    if not all(np.isfinite(answer["user_vector"]).all() for answer in answers):
        raise ValueError("a user vector is NaN or infinite: export a tower that takes every history")
    if answers:
        (directory / "tower.vectors.json").write_text(json.dumps({"answers": answers}))


def _sync(paths: Iterable[Path]) -> None:
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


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

    `histories` are about 10,000 real requests, on which `genpin publish` tunes and checks the search.

    `embed` gives a request's vector by the trainer's own model and padding. `publish` then refuses a tower
    that it would feed in another way. Without it, the vectors of histories that need no padding are
    recorded, if onnxruntime is installed and the tower has just the standard inputs.

    `ports` states what `publish` has flags for, such as `{"ids_input": "sequence", "padding": "left"}`.
    """
    if unknown := set(ports or ()) - _PORTS:
        raise ValueError(f"ports has {sorted(unknown)}: use only {sorted(_PORTS)}")
    target = Path(directory)
    if not training_run.strip():
        raise ValueError("training_run is empty: give a name that no other run has")
    if target.exists():
        raise FileExistsError(f"{target} exists: write each training run to a new directory")
    new_entries = [path for path in (target, *target.absolute().parents) if not path.exists()]
    target.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=target.parent, prefix=f".{target.name}.") as scratch:
        unfinished = Path(scratch) / "export"
        unfinished.mkdir()
        _write_items(unfinished, item_ids, item_vectors)
        _write_tower(unfinished, tower, training_run, ports or {})
        sent, known = _read(histories, embed)
        _write_histories(unfinished, sent)
        _write_vectors(unfinished, known if embed else _unpadded_vectors(unfinished / "tower.onnx", sent))
        (unfinished / "training_run.txt").write_text(training_run + "\n")
        _sync([*unfinished.iterdir(), unfinished])
        unfinished.rename(target)
    _sync(path.parent for path in new_entries)
