"""Refuses a data frame whose rows are of other items than their places say."""

import re
from typing import Any

import numpy as np

from genpin._string_ids import hash_id
from genpin._values import as_list, int64s

# As for a file's column.
NAME_OF_IDS = re.compile(r"(item|video)[-_ ]?ids?", re.IGNORECASE)


def _ids_in(level: Any, ids: set[int]) -> list[Any] | None:
    """None if these labels cannot be ids. Text can if some of it stands for one of `ids`."""
    if level.dtype.kind in "iuf":
        return as_list(level) if level.dtype.kind == "f" else int64s(level)
    texts = [label.decode(errors="replace") if isinstance(label, bytes) else str(label) for label in level]
    numbers = [int(match[1]) for text in texts if (match := re.fullmatch(r"(-?\d+)(\.0*)?", text))]
    readings = [int64s(numbers), list(map(hash_id, texts))]
    return next((labels for labels in readings if not ids.isdisjoint(labels)), None)


def index_of(table: Any) -> Any:
    """That of pandas, or None."""
    index = getattr(table, "index", None)
    return index if hasattr(index, "nlevels") else None


def has_default_index(table: Any) -> bool:
    """As a frame has that was made from an array."""
    index = index_of(table)
    return getattr(index, "start", None) == 0 and index.step == 1 and index.name is None


def _is_shuffled(index: Any, other: Any) -> bool:
    if other is None or len(index) != len(other) or index.equals(other):
        return False
    return set(index) == set(other) and list(index) != list(other)


def check_labels(
    what: str, table: Any, item_ids: np.ndarray, id_column: Any = None, neighbour: Any = None
) -> None:
    """The index of pandas may say which item each row is, by its name or by holding the ids.

    An unnamed one that the `id_column` shares only numbers the rows of their frame. Rows that it or a
    `neighbour` has in another order would be paired by label in pandas, but by place here.
    """
    if (index := index_of(table)) is None:
        return
    ids, is_shared = item_ids.tolist(), index.equals(index_of(id_column))
    has_ids = False
    for level in map(index.get_level_values, range(index.nlevels)):
        labels = _ids_in(level, set(ids))
        only_counts = level.name is None and (is_shared or labels == list(range(len(level))))
        names_items = level.name == "item_id" or (labels and NAME_OF_IDS.fullmatch(str(level.name)))
        if labels != ids and (names_items or (labels and set(labels) == set(ids) and not only_counts)):
            raise ValueError(f"{what} has an index of ids, which must be the ids given, in their order")
        has_ids |= labels == ids and not only_counts
    if not has_ids and _is_shuffled(index, index_of(neighbour if index_of(id_column) is None else id_column)):
        raise ValueError(
            f"{what} has another column's row labels in another order, so its rows could be paired by label "
            "or by place: pass an array whose rows are in the order of the ids"
        )
