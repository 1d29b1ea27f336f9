"""Inputs with the vectors that the trainer's own model gave them, which every loaded copy must reproduce."""

import pickle
from pathlib import Path
from typing import Any

import numpy as np

from genpin._checkpoint_files import OWN

# Of a vector's length. bfloat16 on another device needs it: see journal/seals-from-files.md.
TOLERANCE = 0.03
# A part that all vectors share must not hide errors in the rest. So this many spreads cap a length.
_MOST_SPREADS = 10

_REMEDY = (
    "Save the weights just before finish_checkpoint, and each vocabulary and setting with them. Compute "
    "tables from the weights after they are loaded, and clear the trainer's caches. A vector may depend only "
    "on those files and on its own input, and not on chance, as with dropout"
)


def packed(inputs: Any) -> bytes:
    """Taken before a model sees the inputs, since it may change them."""
    return pickle.dumps(inputs, protocol=4)


def differences(found: np.ndarray, due: np.ndarray) -> np.ndarray:
    """For each row, as a share of its length."""
    if found.shape != due.shape:
        return np.full(len(due), np.inf)
    spread = np.sqrt(due.var(axis=0, dtype=float).sum())
    lengths = np.minimum(np.linalg.norm(due.astype(float), axis=1), _MOST_SPREADS * spread or np.inf)
    shares = np.linalg.norm(found.astype(float) - due, axis=1) / np.maximum(lengths, 1e-30)
    return np.asarray(np.nan_to_num(shares, nan=np.inf, posinf=np.inf))


def save(directory: Path, kind: str, inputs: bytes, vectors: np.ndarray) -> None:
    if not np.isfinite(vectors).all():
        raise ValueError(f"the model gives {kind} vectors that are NaN or infinite: mend it, or its inputs")
    (directory / OWN / f"{kind}_inputs.pickle").write_bytes(inputs)
    np.save(directory / OWN / f"{kind}_vectors.npy", vectors)


class Known:
    """Those of the `kind` "item" or "user"."""

    def __init__(self, directory: Path, kind: str) -> None:
        self._directory, self._kind = directory, kind
        self._inputs = (directory / OWN / f"{kind}_inputs.pickle").read_bytes()
        self.vectors: np.ndarray = np.load(directory / OWN / f"{kind}_vectors.npy")

    def inputs(self) -> Any:
        return pickle.loads(self._inputs)

    def check(self, found: np.ndarray, remedy: str = _REMEDY) -> None:
        shares = differences(found, self.vectors)
        if wrong := np.count_nonzero(shares > TOLERANCE):
            raise ValueError(
                f"the model that load makes of {self._directory} does not give the trainer's vectors: "
                f"{wrong} of {len(shares)} {self._kind} vectors differ, by up to {shares.max():.0%}. {remedy}"
            )
