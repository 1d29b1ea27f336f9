"""Refuses a data frame whose rows are of other items than their places say."""

import re
from typing import Any

import numpy as np

from genpin._values import int64s

# As for a file's column.
NAME_OF_IDS = re.compile(r"(item|video)[-_ ]?ids?", re.IGNORECASE)


def check_labels(what: str, table: Any, item_ids: np.ndarray) -> None:
    """The index of pandas may say which item each row is, by its name or by holding the ids."""
    index = getattr(table, "index", None)
    if index is None or not hasattr(index, "nlevels"):
        return
    ids = item_ids.tolist()
    for level in map(index.get_level_values, range(index.nlevels)):
        labels = int64s(level) if level.dtype.kind in "iu" else level.tolist()
        only_counts = level.name is None and labels == list(range(len(labels)))
        names_items = NAME_OF_IDS.fullmatch(str(level.name)) and (
            level.name == "item_id" or level.dtype.kind in "iuf"
        )
        if labels != ids and (names_items or (set(labels) == set(ids) and not only_counts)):
            raise ValueError(f"{what} has an index of ids, which must be the ids given, in their order")
