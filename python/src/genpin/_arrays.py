"""Reads a model's output, without importing its framework."""

import sys
from operator import attrgetter
from typing import Any

import numpy as np


def is_torch(value: object, kind: str) -> bool:
    return "torch" in sys.modules and isinstance(value, attrgetter(kind)(sys.modules["torch"]))


def as_array(values: Any) -> np.ndarray:
    if isinstance(values, np.ma.MaskedArray) and values.mask.any():
        raise ValueError("some ids or values are masked: drop their rows")
    if is_torch(values, "Tensor"):
        values = values.detach().cpu()
        values = (values.float() if values.dtype == sys.modules["torch"].bfloat16 else values).numpy()
    return np.asarray(values)
