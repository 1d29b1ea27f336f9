"""Callers' values as plain Python ones. Each function raises TypeError for what it would misread."""

import operator
from array import array
from collections.abc import Iterable, Mapping
from typing import Any


def _is_raw(value: Any) -> bool:
    """Whether it is bytes of no stated type, such as a cache returns. Python would take each for a number."""
    if isinstance(value, bytes):  # NumPy's too
        return True
    if hasattr(value, "dtype") or hasattr(value, "typecode"):
        return False
    try:
        return memoryview(value).itemsize == 1
    except TypeError:
        return False


def plain_value(value: Any) -> Any:
    """NumPy's arrays and scalars as Python's own. Protobuf 4 and 5 cut an array at a value they dislike."""
    return value.tolist() if hasattr(value, "tolist") else value


def as_list(values: Iterable[Any] | None) -> list[Any]:
    if type(values) in (list, tuple):
        return list(values or ())
    plain = plain_value(values)
    if _is_raw(values) or _is_raw(plain) or getattr(values, "ndim", 1) != 1:  # A table yields its headings.
        raise TypeError
    return [] if values is None else list(plain)


def in_order(values: Iterable[Any] | None) -> list[Any]:
    """For values that mean something by their place, which a set loses. A mapping would yield its keys."""
    if isinstance(values, set | frozenset | Mapping):
        raise TypeError
    return as_list(values)


def int64s(values: Iterable[Any]) -> list[int]:
    """One from 2^63 becomes the negative one with the same bits, as it does in the index."""
    listed = as_list(values)
    try:
        return array("q", listed).tolist()  # which takes only what operator.index does
    except OverflowError:
        exact = map(operator.index, listed)
    return [value - 2**64 if 2**63 <= value < 2**64 else value for value in exact]
