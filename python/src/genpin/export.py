"""Writes what training hands to genpin. Needs the `export` extra: numpy and onnx."""

import json
import tempfile
from collections.abc import Iterable
from os import PathLike
from pathlib import Path

import numpy as np
import onnx
from google.protobuf.json_format import MessageToDict
from numpy.typing import ArrayLike

from genpin._messages import Request, encode


def _write_items(directory: Path, item_ids: ArrayLike, item_vectors: ArrayLike) -> None:
    ids, vectors = np.asarray(item_ids), np.asarray(item_vectors)
    if ids.dtype.kind not in "iu":
        raise ValueError(f"item_ids are {ids.dtype}: pass integers, as floats lose ids above 2^53")
    if ids.ndim != 1 or vectors.ndim != 2 or len(ids) != len(vectors):
        raise ValueError(f"item_ids are {ids.shape} and item_vectors {vectors.shape}: pass one id a row")
    np.save(directory / "item_ids.npy", ids)
    np.save(directory / "item_vectors.npy", vectors)


def _write_tower(directory: Path, tower: str | PathLike[str], training_run: str) -> None:
    model = onnx.load(Path(tower))
    metadata = {entry.key: entry.value for entry in model.metadata_props}
    if metadata.setdefault("training_run", training_run) != training_run:
        raise ValueError(
            f"{tower} is from training run {metadata['training_run']!r}, not {training_run!r}: "
            "export the tower and the item vectors from the same run"
        )
    onnx.helper.set_model_props(model, metadata)
    onnx.save(model, directory / "tower.onnx", save_as_external_data=True, location="tower.data")


def _write_histories(directory: Path, histories: Iterable[Request]) -> None:
    with (directory / "histories.jsonl").open("w") as out:
        for request in histories:
            fields = MessageToDict(encode(request), preserving_proto_field_name=True)
            out.write(json.dumps({"item_ids": []} | fields, separators=(",", ":")) + "\n")


def write_export(
    directory: str | PathLike[str],
    *,
    training_run: str,
    tower: str | PathLike[str],
    item_ids: ArrayLike,
    item_vectors: ArrayLike,
    histories: Iterable[Request],
) -> None:
    """Writes a new directory, whole or not at all, with a copy of the ONNX `tower` stamped with the run.

    `histories` are about 10,000 real requests, on which `genpin publish` tunes and checks the search.
    """
    target = Path(directory)
    if not training_run.strip():
        raise ValueError("training_run is empty: give a name that no other run has")
    if target.exists():
        raise FileExistsError(f"{target} exists: write each training run to a new directory")
    target.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=target.parent, prefix=f".{target.name}.") as scratch:
        unfinished = Path(scratch) / "export"
        unfinished.mkdir()
        _write_items(unfinished, item_ids, item_vectors)
        _write_tower(unfinished, tower, training_run)
        _write_histories(unfinished, histories)
        (unfinished / "training_run.txt").write_text(training_run + "\n")
        unfinished.rename(target)
