"""A checkpoint in the process that was started to load it, and that never loads another."""

import importlib
import sys
import tempfile
import warnings
from collections.abc import Mapping
from copy import deepcopy
from importlib.machinery import ModuleSpec, SourceFileLoader
from importlib.util import spec_from_file_location
from pathlib import Path
from types import ModuleType
from typing import Any

import numpy as np

from genpin._arrays import as_array
from genpin._checkpoint_files import CODE, LOADS_DIFFER, Manifest, Watch
from genpin._eval_mode import no_gradients, switch
from genpin._known_vectors import TOLERANCE, Known, differences
from genpin._messages import Request
from genpin._outside_files import OutsideFiles
from genpin._rows import Rows, as_ids, checked_vectors, tagged

# The known items are embedded again whenever so many times as many others have been.
_ROWS_FOR_A_KNOWN_ONE = 32

_LEFT_TO_CHANCE = (
    "so load leaves weights random that the trainer had, such as buckets for unknown ids: save them all, "
    "and load them strictly"
)


def embed_batch(
    code: ModuleType, model: Any, batch: Any, column: str | None
) -> tuple[np.ndarray, np.ndarray]:
    """Its ids and their vectors. Without a column, the batch is the ids."""
    labelled = batch[column] if column else batch
    ids = as_ids(labelled)
    return ids, checked_vectors(ids, code.embed_items(model, batch if column else ids.copy()), labelled)


def embed_request(code: ModuleType, model: Any, request: Request) -> np.ndarray:
    return as_array(code.embed_user(model, request)).astype(np.float32).ravel()


class _SavedCode(SourceFileLoader):
    """Gives the checkpoint's copy of a module to all who import it, whatever has become of the original."""

    def find_spec(self, name: str, *_: object) -> ModuleSpec | None:
        return spec_from_file_location(name, self.path, loader=self) if name == self.name else None

    def is_package(self, fullname: str) -> bool:
        return False

    def path_stats(self, path: str) -> Mapping[str, Any]:
        raise OSError  # so that no bytecode is read or written


def _import_code(directory: Path, name: str) -> ModuleType:
    # A script must not take itself for the main program again.
    finder = _SavedCode("__genpin_main__" if name == "__main__" else name, str(directory / CODE))
    sys.meta_path.insert(0, finder)
    sys.modules["__main__"] = importlib.import_module(
        finder.name
    )  # where a script's pickles look for classes
    return sys.modules["__main__"]


class Loaded:
    def __init__(self, directory: Path, manifest: Manifest, kinds: list[str]) -> None:
        """`kinds` are those of the known vectors that it must reproduce."""
        self._directory, self._column, self._id = directory, manifest.id_column, manifest.checkpoint_id
        self._watch = Watch(directory, manifest)
        self._watch.check_all()
        self._outside = OutsideFiles(directory, manifest)
        self._code = _import_code(directory, manifest.module)
        self._known = {kind: Known(directory, kind) for kind in kinds}
        self._model = self._load(directory)
        self._has_random_weights = LOADS_DIFFER.as_posix() in manifest.files
        self._twin = self._load(directory) if self._has_random_weights and "item" in kinds else None
        self._watch.check_all()
        self.check()
        self._check_outside_files()
        self._rows_until_check = 0  # The first check may itself have changed the model.

    def check(self) -> None:
        for kind, known in self._known.items():
            with no_gradients():
                if kind == "user":
                    known.check(np.stack([self.embed_user(Request(**it)) for it in known.inputs()]))
                else:
                    known.check(embed_batch(self._code, self._model, known.inputs(), self._column)[1])

    def embed_items(self, batch: Any) -> Rows:
        due = self._known["item"].vectors
        if len(ids := as_ids(batch[self._column] if self._column else batch)) == 0:
            return tagged(self._id, (), ids, due[:0])
        with no_gradients():
            copy = None if self._twin is None else deepcopy(batch)
            ids, vectors = embed_batch(self._code, self._model, batch, self._column)
            if self._twin is not None:
                again = embed_batch(self._code, self._twin, copy, self._column)[1]
                if len(wrong := ids[differences(again, vectors) > TOLERANCE]):
                    raise ValueError(f"two loads give item {wrong[0]} different vectors, {_LEFT_TO_CHANCE}")
        if vectors.shape[1] != due.shape[1]:
            raise ValueError(
                f"embed_items gave {vectors.shape[1]} dimensions, and the trainer {due.shape[1]}"
            )
        self._watch.check()  # The model may map its files, or read them late.
        self._check_outside_files()
        self._rows_until_check -= len(ids)
        if self._rows_until_check <= 0:
            self.check()
            self._rows_until_check = _ROWS_FOR_A_KNOWN_ONE * len(due)
        return tagged(self._id, (), ids, vectors)

    def embed_user(self, request: Request) -> np.ndarray:
        with no_gradients(), warnings.catch_warnings():
            if len(request.item_ids) == 0:  # which is only tried
                warnings.simplefilter("ignore")
            return embed_request(self._code, self._model, request)

    def export_tower(self, path: Path) -> None:
        """Must be the last call."""
        from genpin._stale_graphs import export_checked, have_same_weights  # The item job does without ONNX.

        def next_model() -> Any:
            model, self._model = self._model, None
            return self._load(self._directory) if model is None else model

        self.check()
        self._outside.allow(path.parent)
        with no_gradients():
            export_checked(next_model, self._code.export_tower, path)
            if self._has_random_weights:
                with tempfile.TemporaryDirectory(dir=path.parent) as scratch:
                    self._code.export_tower(next_model(), other := Path(scratch) / path.name)
                    if not have_same_weights(path, other):
                        raise ValueError(f"two loads give different towers, {_LEFT_TO_CHANCE}")
        self._watch.check()
        self._check_outside_files()

    def _check_outside_files(self) -> None:
        self._outside.check()

    def _load(self, directory: Path) -> Any:
        model = self._code.load(directory)
        if model is None:
            raise ValueError("load returned None: return the model")
        switch(model, training=False)
        return model
