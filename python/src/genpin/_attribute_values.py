"""Attributes as the service Items takes them. Cells mean what they do in Parquet."""

from collections.abc import Iterable, Mapping
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from typing import Any

import numpy as np

from genpin._values import in_order, int64s, plain_value
from genpin.v1 import items_pb2 as pb

# A cell for each id, by the attribute's name. A data frame or an Arrow table will do.
Attributes = Mapping[str, Any]


def _is_missing(value: Any) -> bool:
    return value is None or type(value).__name__ == "NAType" or value != value


def _number_or_text(value: Any) -> Any:
    if isinstance(value, date) and not isinstance(value, datetime):
        value = datetime.combine(value, time())
    if isinstance(value, datetime):
        value = value.replace(tzinfo=value.tzinfo or timezone.utc).timestamp()
    if isinstance(value, timedelta):
        value = value.total_seconds()
    if isinstance(value, Decimal):
        return int(value) if value == int(value) else float(value)
    # pandas turns integers with gaps into floats. A float attribute takes integers too.
    return int(value) if isinstance(value, float) and value.is_integer() and abs(value) < 2**53 else value


def _plain(value: Any) -> Any:
    """NumPy would give a time in nanoseconds as a bare integer."""
    if isinstance(value, np.ndarray | np.generic) and value.dtype.kind in "mM":
        value = value.astype(f"{value.dtype.kind}8[us]")
    return plain_value(value)


def _encode_cell(cell: Any) -> pb.AttributeValue:
    cell = _plain(cell)
    if isinstance(cell, bytes | Mapping):
        raise TypeError
    members = map(_plain, cell) if isinstance(cell, Iterable) and not isinstance(cell, str) else [cell]
    values = [_number_or_text(member) for member in members if not _is_missing(member)]
    if all(isinstance(value, int) for value in values):
        return pb.AttributeValue(ints=int64s(values))
    return (
        pb.AttributeValue(strings=values) if isinstance(values[0], str) else pb.AttributeValue(floats=values)
    )


def _by_name(table: Any) -> Any:
    if hasattr(table, "to_pydict"):  # Arrow
        return table.to_pydict()
    if hasattr(table, "get_columns"):  # Polars
        return {column.name: column for column in table.get_columns()}
    # The index of pandas may say which item each row is.
    return table.reset_index() if "item_id" in getattr(getattr(table, "index", None), "names", ()) else table


def encode_attributes(attributes: Attributes | None, ids: np.ndarray) -> dict[str, list[pb.AttributeValue]]:
    if attributes is None:
        return {}
    encoded = {}
    for name, column in _by_name(attributes).items():
        try:
            if isinstance(column, str):
                raise TypeError
            cells = in_order(_plain(column) if isinstance(column, np.ndarray) else column)
            if name != "item_id":
                encoded[name] = list(map(_encode_cell, cells))
            elif int64s(cells) != ids.tolist():
                raise ValueError
        except (TypeError, ValueError, OverflowError):
            wanted = (
                "the ids, in their order"
                if name == "item_id"
                else "a list of strings, numbers, times or lists"
            )
            raise ValueError(f"the attribute {name} must be {wanted}") from None
        if len(cells) != len(ids):
            raise ValueError(f"the attribute {name} has {len(cells)} values for {len(ids)} ids")
    return encoded
