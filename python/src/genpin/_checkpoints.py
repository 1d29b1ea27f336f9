"""The id of all that a model holds. docs/reference/seals.md defines it."""

import re
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from hashlib import sha256
from typing import Any

from genpin._models import (
    Part,
    expire_caches_of,
    glance_at_tables,
    parts_of,
    sample_of,
    tensor_digests,
    tensors_kept_by,
)

_CHANGED = "the weights changed during the export: load them first, and pause any training"


class CheckpointId(str):
    """Hex digits that also know the `former` id of their model, by which 0.6.0 sealed it."""

    former: str


def former_id(checkpoint: str) -> str:
    return getattr(checkpoint, "former", checkpoint)


def same_model(one: str, other: str) -> bool:
    """Two models may share a former id, so that counts only against an export that has no better."""
    return one in (other, former_id(other)) or other == former_id(one)


def seal_fields(checkpoint: str) -> dict[str, str]:
    former = former_id(checkpoint)
    return {"checkpoint": checkpoint} | ({} if former == checkpoint else {"former_checkpoint": former})


def _with_former(digits: str, former: str) -> str:
    checkpoint = CheckpointId(digits)
    checkpoint.former = former
    return checkpoint


def checkpoint_in(seal: dict[str, Any]) -> str:
    return _with_former(seal["checkpoint"], seal.get("former_checkpoint", seal["checkpoint"]))


def _joined(digests: Iterable[str]) -> str:
    return sha256("".join(digests).encode()).hexdigest()


def _digest(part: Part) -> str:
    return _joined([part.text]) if part.text else tensor_digests(part.value).pop()


def _place(part: Part) -> list[str]:
    """Orders names so that neither a wrapper's prefix nor a list's becoming "arr_10" moves one."""
    return re.sub(r"\d+", lambda number: number[0].zfill(20), part.name).split(".")


class Snapshot:
    """A model as it was at one moment."""

    def __init__(self, model: Any) -> None:
        self._model, self._began, self._spent = model, time.monotonic(), 0.0
        self._sample = sample_of(model)
        parts = [(part, _digest(part)) for part in sorted(parts_of(model), key=_place)]
        values: set[str] = set()
        for part, digest in parts:
            if part.saved:
                values |= tensor_digests(part.value) if part.text else {digest}
        if not values:
            raise ValueError("the model has no weights: pass the loaded model, not its name or its path")
        if expire_caches_of(model, values):
            parts = [(part, _digest(part)) for part in sorted(parts_of(model), key=_place)]
        self._kept, self._tables = sample_of(tensors_kept_by(model)), glance_at_tables(model)
        self._saved = {(part.name, digest) for part, digest in parts if part.saved}
        self._unsaved = {(part.name, digest) for part, digest in parts if not part.saved}

        alike: dict[int, dict[str, None]] = defaultdict(dict)  # Only parts of one size can trade places.
        for part, digest in parts:
            alike[part.size][digest] = None
        orders = {_joined(digests) for digests in alike.values() if len(digests) > 1}
        whole = orders | {digest for _, digest in parts}
        # The prefix keeps it from being another model's former id.
        self.checkpoint = _with_former(_joined(["whole", *sorted(whole)]), _joined(sorted(values)))

    def is_intact(self) -> bool:
        """A model may keep a cache among its unsaved parts, so those may have changed."""
        return self._saved == self._digests(saved=True)

    def _digests(self, saved: bool) -> set[tuple[str, str]]:
        return {(part.name, _digest(part)) for part in parts_of(self._model) if part.saved == saved}

    def check(self) -> None:
        began = time.monotonic()
        if not self.is_intact():
            raise RuntimeError(_CHANGED)
        self._spent += time.monotonic() - began

    @contextmanager
    def in_use(self) -> Iterator[None]:
        """Only within it may the model change what it does not save."""
        if sample_of(tensors_kept_by(self._model)) != self._kept:
            raise RuntimeError(_CHANGED)
        if glance_at_tables(self._model) != self._tables and self._digests(saved=False) != self._unsaved:
            raise RuntimeError(_CHANGED)
        yield
        self._kept, self._tables = sample_of(tensors_kept_by(self._model)), glance_at_tables(self._model)

    def check_briefly(self) -> None:
        """In full for a second, and then for a fifth of the time. In between, a sample must be as it was."""
        earlier, self._sample = self._sample, sample_of(self._model)
        if self._sample != earlier or self._spent < 1 + (time.monotonic() - self._began) / 5:
            self.check()


def checkpoint_id(model: Any) -> str:
    """The digest of all that `model` holds now: its tensors, their places, and its vocabularies.

    `model` is a PyTorch module, an array, or any dictionaries and lists of those, of strings and of numbers.
    Devices and wrappers such as `DistributedDataParallel` do not count, but a cast does.
    """
    return Snapshot(model).checkpoint
