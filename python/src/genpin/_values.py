"""Callers' values as plain Python ones. Each function raises TypeError for what it would misread."""

import math
import operator
from array import array
from collections.abc import Iterable, Mapping
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from typing import Any

import numpy as np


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


def _is_numpy_time(value: Any) -> bool:
    return isinstance(value, np.ndarray | np.generic) and value.dtype.kind in "mM"


def plain_value(value: Any) -> Any:
    """NumPy's and Arrow's values as Python's own. Protobuf 4 and 5 cut an array at a value they dislike."""
    if _is_numpy_time(value):  # It may come out as a bare count of its ticks.
        raise TypeError
    for method in "tolist", "to_pylist", "as_py":
        if hasattr(value, method):
            return getattr(value, method)()
    return value


def _seconds(ticks: Any) -> float:
    """Of one of NumPy's times or durations."""
    if np.isnat(ticks):
        return math.nan
    if ticks.dtype.kind == "M":
        ticks = ticks - np.datetime64(0, "s")
    whole, rest = divmod(ticks, np.timedelta64(1, "s"))
    return (int(whole) * 10**9 + int(rest // np.timedelta64(1, "ns"))) / 10**9


def attribute_value(value: Any) -> int | float | str | None:
    """One value of an attribute, or a bound on it, with the meaning that it has in Parquet."""
    if isinstance(value, datetime | timedelta) and hasattr(value, "to_numpy"):  # pandas, with nanoseconds
        value = value.to_numpy()
    value = _seconds(value) if _is_numpy_time(value) else plain_value(value)
    if value is None or type(value).__name__ == "NAType" or value != value:
        return None
    if isinstance(value, int | float | str):
        return value
    if isinstance(value, Decimal):
        return int(value) if value == int(value) else float(value)
    if isinstance(value, timedelta):
        return value.total_seconds()
    if isinstance(value, date):
        moment = value if isinstance(value, datetime) else datetime.combine(value, time())
        return moment.replace(tzinfo=moment.tzinfo or timezone.utc).timestamp()
    raise TypeError


def lasting(value: Any, copies: dict[Any, list[Any]]) -> Any:
    """Copies an iterator, which would be empty the second time. `copies` has those that are used up."""
    return copies.setdefault(value, list(value)) if hasattr(value, "__next__") else value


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


def floats(values: Iterable[Any] | None) -> list[Any]:
    listed = in_order(values)
    if not {np.datetime64, np.timedelta64}.isdisjoint(map(type, listed)):
        raise TypeError
    return listed


def int64s(values: Iterable[Any]) -> list[int]:
    """One from 2^63 becomes the negative one with the same bits, as it does in the index."""
    listed = as_list(values)
    try:
        return array("q", listed).tolist()  # which takes only what operator.index does
    except OverflowError:
        exact = map(operator.index, listed)
    return [value - 2**64 if 2**63 <= value < 2**64 else value for value in exact]
