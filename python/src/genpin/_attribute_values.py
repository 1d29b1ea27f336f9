"""Attributes as the service Items takes them. Cells mean what they do in Parquet."""

import json
import math
import re
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from genpin._labels import NAME_OF_IDS, check_labels, index_of
from genpin._rows import as_ids
from genpin._values import attribute_value, in_order, int64s
from genpin.v1 import items_pb2 as pb

# A cell for each id, by the attribute's name. A data frame or an Arrow table will do.
Attributes = Mapping[str, Any]


# Below these, the floats of NumPy, Arrow, Polars and PyTorch hold every integer.
_NARROW_FLOATS = {"float16|halffloat": 2**11, r"float32|float\b": 2**24}


def _type_of(values: Any) -> str:
    return str(getattr(values, "dtype", getattr(values, "type", ""))).lower()


def _exact_below(values: Any) -> int:
    kind = _type_of(values)
    return next((limit for name, limit in _NARROW_FLOATS.items() if kind and re.search(name, kind)), 2**53)


def _member(member: Any, exact_below: int) -> Any:
    value = attribute_value(member)
    # pandas turns integers with gaps into floats. A float attribute takes integers too.
    if (
        isinstance(value, float)
        and value.is_integer()
        and abs(value) < min(exact_below, _exact_below(member))
    ):
        return int(value)
    return value


def _encode_cell(cell: Any, exact_below: int) -> pb.AttributeValue:
    # Most cells need none of what follows, which takes several times as long.
    if type(cell) is int and abs(cell) < 2**63:
        return pb.AttributeValue(ints=[cell])
    if type(cell) is float and math.isfinite(cell) and not cell.is_integer():
        return pb.AttributeValue(floats=[cell])
    if isinstance(cell, bytes | bytearray | Mapping):
        raise TypeError
    if is_list := isinstance(cell, Iterable) and not isinstance(cell, str) and getattr(cell, "ndim", 1) > 0:
        members = [_member(member, min(exact_below, _exact_below(cell))) for member in cell]
    else:
        members = [_member(cell, exact_below)]
    values = [member for member in members if member is not None]
    if all(isinstance(value, int) for value in values):
        return pb.AttributeValue(ints=int64s(values), fixed_type=max(values, default=0) >= 2**63)
    if isinstance(values[0], str):
        # Controllers of 0.7.0 know the text of a list only by `fixed_type`.
        in_brackets = not is_list and values[0].rstrip().endswith(tuple("]})"))
        return pb.AttributeValue(strings=values, list=is_list, fixed_type=in_brackets)
    # One that is whole and has stayed a float may be a rounded integer.
    return pb.AttributeValue(
        floats=values, fixed_type=any(isinstance(it, float) and it.is_integer() for it in values)
    )


def _cells(column: Any) -> list[Any]:
    if isinstance(column, str):
        raise TypeError
    if isinstance(column, np.ndarray):
        return list(column) if column.dtype.kind in "mM" else in_order(column.tolist())
    cells = in_order(column)
    if "arrow.json" not in _type_of(column):
        return cells
    lists = [json.loads(cell) if isinstance(cell, str) else None for cell in cells]
    if not all(isinstance(each, list | None) for each in lists):
        raise TypeError
    return lists


def _by_name(table: Any) -> Any:
    if hasattr(table, "column_names"):  # Arrow
        return dict(zip(table.column_names, table.columns, strict=True))
    if hasattr(table, "get_columns"):  # Polars
        return {column.name: column for column in table.get_columns()}
    # Beside the ids, the index of pandas may hold attributes.
    levels = getattr(getattr(table, "index", None), "names", ())
    others = [name for name in levels if name is not None and not NAME_OF_IDS.fullmatch(str(name))]
    return table.reset_index(others) if others and len(levels) > 1 else table


def encode_attributes(
    attributes: Attributes | None, item_ids: ArrayLike
) -> dict[str, list[pb.AttributeValue]]:
    if attributes is None:
        return {}
    encoded, ids, columns = {}, as_ids(item_ids), _by_name(attributes)
    first = next((column for _, column in columns.items() if index_of(column) is not None), None)
    for name, column in columns.items():
        check_labels(f"the attribute {name}", column, ids, columns.get("item_id", item_ids), first)
        try:
            cells, exact_below = _cells(column), _exact_below(column)
            if name != "item_id":
                encoded[name] = [_encode_cell(cell, exact_below) for cell in cells]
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
