"""Looks for faults of a checkpoint's code that the trainer's own vectors would share."""

import os
import sys
import tempfile
from collections.abc import Mapping, Sized
from pathlib import Path
from typing import Any

import numpy as np

from genpin._checkpoint_files import Manifest
from genpin._eval_mode import modules_in, no_gradients
from genpin._labels import has_default_index
from genpin._loaded import Loaded, embed_batch
from genpin._stale_graphs import digest_of_weights

_SMALL_BATCH = 8


def _take(batch: Any, rows: np.ndarray, count: int) -> Any:
    """Some of its `count` rows. Raises LookupError if it is no table, as with offsets into a column."""
    if isinstance(batch, Mapping):
        return {name: _take(column, rows, count) for name, column in batch.items()}
    if isinstance(batch, str) or not isinstance(batch, Sized) or getattr(batch, "ndim", 1) == 0:
        return batch
    if len(batch) != count:
        raise LookupError
    if isinstance(batch, list | tuple):
        return [batch[row] for row in rows]
    if hasattr(batch, "iloc"):
        return batch.iloc[rows].reset_index(drop=True) if has_default_index(batch) else batch.iloc[rows]
    if type(batch).__module__.startswith("pyarrow"):
        return batch.take(rows)
    return batch[rows]


class Trial(Loaded):
    """Made once, while the trainer can still mend what it finds."""

    def __init__(self, directory: Path, manifest: Manifest) -> None:
        unpickled = set[str]()
        sys.addaudithook(lambda event, args: unpickled.add(args[1]) if event == "pickle.find_class" else None)
        super().__init__(directory, manifest, ["item", "user"])
        self._refuse_a_pickled_model(unpickled)
        self._embed_in_other_batches()
        self._model = None
        self._loads_differ = len({digest_of_weights(self._load(directory)) for _ in range(2)}) > 1
        self._outside_files = self._outside.digests()
        self._refuse_a_fixed_path()

    def loads_differ(self) -> bool:
        """That is no fault yet, since the weights that differ may serve only for training."""
        return self._loads_differ

    def outside_files(self) -> dict[str, str]:
        return self._outside_files

    def _check_outside_files(self) -> None:
        """This is the process that finds out which they are."""

    def _refuse_a_pickled_model(self, unpickled: set[str]) -> None:
        for kind in map(type, [self._model, *modules_in(self._model)]):
            if kind.__qualname__ in unpickled and kind.__module__ not in ("builtins", "collections", "numpy"):
                raise ValueError(
                    f"load unpickles a whole {kind.__name__}, which brings back whatever the trainer had "
                    "cached from earlier weights: save only the weights, as with "
                    "torch.save(model.state_dict(), ...), and have load build the model"
                )

    def _embed_in_other_batches(self) -> None:
        known = self._known["item"]
        order = np.random.default_rng(0).permutation(len(known.vectors))
        found = np.empty(known.vectors.shape)
        for rows in filter(len, np.split(order, [_SMALL_BATCH])):
            try:
                batch = _take(known.inputs(), rows, len(order))
            except (LookupError, TypeError):
                return self.check()
            with no_gradients():
                found[rows] = embed_batch(self._code, self._model, batch, self._column)[1]
        known.check(
            found,
            "That shows in a smaller batch in another order. embed_items must keep its batch's order, use "
            "no statistic of the batch, and leave the model as it was",
        )

    def _refuse_a_fixed_path(self) -> None:
        """The known vectors cannot tell the next checkpoint at such a path from this one, if it is close."""
        self._model = None
        for descriptor in 1, 2:  # Its complaints of missing files would mislead.
            os.dup2(os.open(os.devnull, os.O_WRONLY), descriptor)
        with tempfile.TemporaryDirectory() as empty:
            try:
                self._model = self._load(Path(empty))
                self.check()
            except (Exception, SystemExit):
                return
        raise ValueError(
            "load gives the same model for an empty directory, so its weights are not the checkpoint's: "
            "read them from the directory that load is given, and from no fixed path"
        )
