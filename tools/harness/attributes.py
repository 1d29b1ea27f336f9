"""The items' attributes as the export states them, and what conditions and caps mean."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
from pyarrow import compute, parquet

from harness.cap import NO_GROUP
from harness.record import Condition


@dataclass
class Column:
    """Row r has the `counts[r]` values from `starts[r]` on. Strings are numbered by `codes`."""

    starts: np.ndarray
    counts: np.ndarray
    values: np.ndarray
    codes: dict[str, int]

    @staticmethod
    def empty(rows: int) -> "Column":
        return Column(np.zeros(rows, np.int64), np.zeros(rows, np.int64), np.zeros(0, np.int64), {})

    def with_cells(self, cells: pa.Array, rows: np.ndarray) -> "Column":
        """A copy in which each cell replaces the values of its row, unless that is -1."""
        owners = np.arange(len(cells))
        if pa.types.is_nested(cells.type):
            owners, cells = compute.list_parent_indices(cells).to_numpy(), cells.flatten()
        if pa.types.is_dictionary(cells.type):
            cells = cells.dictionary_decode()
        kept = compute.invert(cells.is_null(nan_is_null=True))
        owners, cells = owners[kept.to_numpy(zero_copy_only=False)], cells.filter(kept)
        codes = dict(self.codes)
        if pa.types.is_string(cells.type) or pa.types.is_large_string(cells.type):
            encoded = cells.dictionary_encode()
            numbers = [codes.setdefault(text, len(codes)) for text in encoded.dictionary.to_pylist()]
            cells = pa.array(numbers, pa.int64()).take(encoded.indices)
        floats = self.values.dtype == np.float64 if len(self.values) else pa.types.is_floating(cells.type)
        values = np.concatenate([self.values, cells.cast(pa.float64() if floats else pa.int64()).to_numpy()])
        lengths = np.bincount(owners, minlength=len(rows))
        starts, counts, known = self.starts.copy(), self.counts.copy(), rows >= 0
        starts[rows[known]] = len(self.values) + (np.cumsum(lengths) - lengths)[known]
        counts[rows[known]] = lengths[known]
        return Column(starts, counts, values, codes)

    def passes(self, condition: Condition, rows: np.ndarray) -> np.ndarray:
        passing = np.ones(len(rows), bool)
        if condition.any_of:
            passing &= self._has(rows, self._among(condition.any_of))
        if condition.none_of:
            passing &= ~self._has(rows, self._among(condition.none_of))
        if (low := condition.min) is not None:
            passing &= self._has(rows, lambda values: values >= self._exactly(low, math.ceil))
        if (high := condition.max) is not None:
            passing &= self._has(rows, lambda values: values <= self._exactly(high, math.floor))
        return np.where(self.counts[rows] == 0, condition.allow_missing, passing)

    def groups(self, rows: np.ndarray) -> np.ndarray:
        """One number for the rows that share a value, and NO_GROUP for those without any."""
        groups, valued = np.full(len(rows), NO_GROUP), self.counts[rows] > 0
        groups[valued] = np.unique(self.values[self.starts[rows[valued]]], return_inverse=True)[1]
        return groups

    def was_set_since(self, earlier: "Column", rows: np.ndarray) -> np.ndarray:
        return np.asarray(
            (self.starts[rows] != earlier.starts[rows]) | (self.counts[rows] != earlier.counts[rows])
        )

    def _exactly(self, bound: float, rounded: Callable[[float], int]) -> float:
        """NumPy would round 64-bit integers to compare them with a float."""
        return rounded(bound) if self.values.dtype == np.int64 and math.isfinite(bound) else bound

    def _among(self, listed: list[str] | list[int]) -> Callable[[np.ndarray], np.ndarray]:
        numbers = [self.codes.get(value, -1) if isinstance(value, str) else value for value in listed]
        return lambda values: np.isin(values, np.array(numbers, np.int64))

    def _has(self, rows: np.ndarray, test: Callable[[np.ndarray], np.ndarray]) -> np.ndarray:
        """Whether any of each row's values meets the test."""
        found, starts, counts = np.zeros(len(rows), bool), self.starts[rows], self.counts[rows]
        for member in range(counts.max(initial=0)):
            long_enough = np.flatnonzero(counts > member)
            found[long_enough] |= test(self.values[starts[long_enough] + member])
        return found


def with_file(
    columns: dict[str, Column], path: Path | str, rows_of: Callable[[np.ndarray], np.ndarray]
) -> dict[str, Column]:
    """Only the attributes that `columns` has are changed."""
    table = parquet.read_table(path)
    rows = rows_of(table["item_id"].to_numpy())
    names = columns.keys() & table.column_names
    return columns | {name: columns[name].with_cells(table[name].combine_chunks(), rows) for name in names}


def empty_columns(path: Path, rows: int) -> dict[str, Column]:
    return {name: Column.empty(rows) for name in parquet.read_schema(path).names if name != "item_id"}
