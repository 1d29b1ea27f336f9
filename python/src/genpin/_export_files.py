"""The files that sealed and unsealed exports have in common."""

import json
import os
import shutil
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import count, islice
from os import PathLike
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import onnx
from google.protobuf.json_format import MessageToDict
from numpy.typing import ArrayLike
from onnx.external_data_helper import set_external_data

from genpin._graphs import initializers
from genpin._messages import Request, encode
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

Answer = tuple[CandidatesRequest, ArrayLike]
Kept = TypeVar("Kept")


def check_stamps(training_run: str, ports: Mapping[str, object] | None) -> None:
    if unknown := set(ports or ()) - _PORTS:
        raise ValueError(f"ports has {sorted(unknown)}: use only {sorted(_PORTS)}")
    if not training_run.strip():
        raise ValueError("training_run is empty: give a name that no other run has")


def write_stamped_tower(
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


def sample_of(histories: Iterable[Request], keep: Callable[[Request], Kept]) -> list[Kept]:
    """Is done with each request before it takes the next, for which an iterator may fill the same arrays."""
    places = zip(histories, _places(histories), strict=False)
    kept = {place: keep(request) for request, place in places if place < _KNOWN_VECTORS}
    return [kept[place] for place in sorted(kept)]


def read_histories(
    histories: Iterable[Request], embed: Callable[[Request], ArrayLike] | None
) -> tuple[list[CandidatesRequest], list[Answer]]:
    """Is done with each request before it takes the next, for which an iterator may fill the same arrays."""
    sent: list[CandidatesRequest] = []
    answers: dict[int, Answer] = {}
    for request, place in zip(histories, _places(histories), strict=False):
        sent.append(encode(request))
        if embed and place < _KNOWN_VECTORS:
            answers[place] = sent[-1], np.asarray(embed(request), np.float32).copy()
    return sent, [answers[place] for place in sorted(answers)]


def write_histories(directory: Path, histories: Iterable[CandidatesRequest]) -> None:
    with (directory / "histories.jsonl").open("w") as out:
        for request in histories:
            out.write(json.dumps(_as_json(request), separators=(",", ":")) + "\n")


def write_user_vectors(directory: Path, known: Iterable[Answer]) -> None:
    answers: list[dict[str, Any]] = [
        {"request": _as_json(request), "user_vector": np.asarray(vector, np.float32).ravel().tolist()}
        for request, vector in islice(known, _KNOWN_VECTORS)
    ]
    if not all(np.isfinite(answer["user_vector"]).all() for answer in answers):
        raise ValueError("a user vector is NaN or infinite: export a tower that takes every history")
    if answers:
        (directory / "tower.vectors.json").write_text(json.dumps({"answers": answers}))


def sync(paths: Iterable[Path]) -> None:
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


@contextmanager
def replacing(directory: Path, seal: str) -> Iterator[Path]:
    """Gives a scratch folder, and then moves its files into `directory`.

    The seal moves first, so whatever a crash leaves is refused, and never taken for an unsealed export.
    """
    created = [path for path in (directory, *directory.absolute().parents) if not path.exists()]
    directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=directory, prefix=".unfinished.") as scratch:
        yield Path(scratch)
        written = sorted(Path(scratch).iterdir(), key=lambda path: path.name != seal)
        sync(written)
        for path in written:
            path.replace(directory / path.name)
    sync([directory, *(path.parent for path in created)])
