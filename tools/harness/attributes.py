"""The items' attributes as the export states them, and what conditions and caps mean."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
from pyarrow import compute, parquet

from harness.cap import NO_GROUP
from harness.record import Condition, ReturnedColumn

RowsOf = Callable[[np.ndarray], np.ndarray]  # from ids to their rows, or -1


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
        whole = self.with_rows([cells])
        starts, counts, known = self.starts.copy(), self.counts.copy(), np.flatnonzero(rows >= 0)
        starts[rows[known]] = whole.starts[len(starts) + known]
        counts[rows[known]] = whole.counts[len(starts) + known]
        return Column(starts, counts, whole.values, whole.codes)

    def with_rows(self, pieces: Iterable[pa.Array]) -> "Column":
        """A copy with a further row for each cell."""
        codes, values, counts = dict(self.codes), [self.values], [np.zeros(0, np.int64)]
        floats = self.values.dtype == np.float64 if len(self.values) else None
        for piece in pieces:
            cells, owners = _members(piece, codes)
            if floats is None and len(cells):
                floats = pa.types.is_floating(cells.type)
            values.append(cells.cast(pa.float64() if floats else pa.int64()).to_numpy())
            counts.append(np.bincount(owners, minlength=len(piece)))
        lengths = np.concatenate(counts)
        starts = np.concatenate([self.starts, len(self.values) + np.cumsum(lengths) - lengths])
        return Column(starts, np.concatenate([self.counts, lengths]), np.concatenate(values), codes)

    def passes(self, condition: Condition, rows: np.ndarray) -> np.ndarray:
        passing = np.ones(len(rows), bool)
        if condition.any_of:
            passing &= self.has(rows, self._among(condition.any_of))
        if condition.none_of:
            passing &= ~self.has(rows, self._among(condition.none_of))
        if (low := condition.min) is not None:
            passing &= self.has(rows, lambda values: values >= self._exactly(low, math.ceil))
        if (high := condition.max) is not None:
            passing &= self.has(rows, lambda values: values <= self._exactly(high, math.floor))
        return np.where(self.counts[rows] == 0, condition.allow_missing, passing)

    def groups(self, rows: np.ndarray) -> np.ndarray:
        """One number for the rows that share a value, and NO_GROUP for those without any."""
        groups, valued = np.full(len(rows), NO_GROUP), self.counts[rows] > 0
        groups[valued] = np.unique(self.values[self.starts[rows[valued]]], return_inverse=True)[1]
        return groups

    def numbers(self, rows: np.ndarray) -> np.ndarray:
        """NaN for a row without a value."""
        numbers, valued = np.full(len(rows), np.nan), self.counts[rows] > 0
        numbers[valued] = self.values[self.starts[rows[valued]]]
        return numbers

    def equals(self, rows: np.ndarray, given: ReturnedColumn) -> np.ndarray:
        """Which rows have just the members that were returned for them, in that order."""
        members = np.array(
            [self.codes.get(one, -1) if isinstance(one, str) else one for one in given.members]
        )
        same, starts = self.counts[rows] == given.counts, np.cumsum(given.counts) - given.counts
        for member in range(given.counts.max(initial=0)):
            own = np.flatnonzero(same & (given.counts > member))
            same[own] = self.values[self.starts[rows[own]] + member] == members[starts[own] + member]
        return np.asarray(same)

    def _exactly(self, bound: float, rounded: Callable[[float], int]) -> float:
        """NumPy would round 64-bit integers to compare them with a float."""
        return rounded(bound) if self.values.dtype == np.int64 and math.isfinite(bound) else bound

    def _among(self, listed: list[str] | list[int]) -> Callable[[np.ndarray], np.ndarray]:
        numbers = [self.codes.get(value, -1) if isinstance(value, str) else value for value in listed]
        return lambda values: np.isin(values, np.array(numbers, np.int64))

    def has(self, rows: np.ndarray, test: Callable[[np.ndarray], np.ndarray]) -> np.ndarray:
        """Whether any of each row's values meets the test."""
        found, starts, counts = np.zeros(len(rows), bool), self.starts[rows], self.counts[rows]
        for member in range(counts.max(initial=0)):
            long_enough = np.flatnonzero(counts > member)
            found[long_enough] |= test(self.values[starts[long_enough] + member])
        return found


def _members(cells: pa.Array, codes: dict[str, int]) -> tuple[pa.Array, np.ndarray]:
    """The cells' values as numbers, and which cell each is of. New strings are added to `codes`."""
    owners = np.arange(len(cells))
    if pa.types.is_nested(cells.type):
        owners, cells = compute.list_parent_indices(cells).to_numpy(), cells.flatten()
    if pa.types.is_dictionary(cells.type):
        cells = cells.dictionary_decode()
    kept = compute.invert(cells.is_null(nan_is_null=True))
    owners, cells = owners[kept.to_numpy(zero_copy_only=False)], cells.filter(kept)
    if pa.types.is_string(cells.type) or pa.types.is_large_string(cells.type):
        encoded = cells.dictionary_encode()
        numbers = [codes.setdefault(text, len(codes)) for text in encoded.dictionary.to_pylist()]
        cells = pa.array(numbers, pa.int64()).take(encoded.indices)
    return cells, owners


class History:
    """An attribute through its changes. `in_force` is the numbers of changes that a response may go by.

    Every value that an item has had is a row of one Column, and points to the one that it replaced.
    """

    def __init__(self, first: Column, changes: list[tuple[int, pa.Array, np.ndarray]]) -> None:
        """Each change has its number, from 1, and its cells for these rows, of which -1 is none."""
        self._column = first.with_rows(cells for _, cells, _ in changes)
        end, total = len(first.starts), len(self._column.starts)
        self._newest = np.arange(end, dtype=np.uint32)
        self._replaced, self._set_by = np.zeros(total, np.uint32), np.zeros(total, np.uint32)
        for number, _, rows in changes:
            known = np.flatnonzero(rows >= 0)
            self._replaced[end + known], self._set_by[end + known] = self._newest[rows[known]], number
            self._newest[rows[known]] = end + known
            end += len(rows)

    def passes(
        self, condition: Condition, rows: np.ndarray, in_force: range
    ) -> tuple[np.ndarray, np.ndarray]:
        """Which rows pass by some of the values that they may have, and which by all."""
        places, values = np.arange(len(rows)), self._after(in_force[-1], rows)
        by_some = self._column.passes(condition, values)
        by_all = by_some.copy()
        while (recent := self._set_by[values] > in_force[0]).any():
            places, values = places[recent], self._replaced[values[recent]]
            passing = self._column.passes(condition, values)
            by_some[places] |= passing
            by_all[places] &= passing
        return by_some, by_all

    def numbers(self, rows: np.ndarray, changes: int) -> np.ndarray:
        return self._column.numbers(self._after(changes, rows))

    def may_have(self, rows: np.ndarray, given: ReturnedColumn, in_force: range) -> np.ndarray:
        versions = [self._column.equals(self._after(changes, rows), given) for changes in in_force]
        return np.asarray(np.any(versions, axis=0))

    def changing(self, rows: np.ndarray, in_force: range) -> np.ndarray:
        return np.asarray(self._set_by[self._after(in_force[-1], rows)] > in_force[0])

    def groups(self, rows: np.ndarray, in_force: range) -> np.ndarray:
        """As a Column's. A row whose value is changing is in none."""
        settled = self._column.groups(self._after(in_force[0], rows))
        return np.where(self.changing(rows, in_force), NO_GROUP, settled)

    def perhaps_full(
        self, held: np.ndarray, most: int, in_force: range
    ) -> Callable[[np.ndarray], np.ndarray]:
        """Tells the rows whose value `held` may have filled, by counting one whose value is changing."""
        column, holders = self._column, defaultdict[int, set[int]](set)
        changing = set(held[self.changing(held, in_force)].tolist())
        for changes in in_force if changing else ():
            values = self._after(changes, held)
            valued = column.counts[values] > 0
            for row, value in zip(
                held[valued].tolist(), column.values[column.starts[values[valued]]].tolist()
            ):
                holders[value].add(row)
        full = [value for value, rows in holders.items() if len(rows) >= most and rows & changing]
        return lambda rows: column.has(self._after(in_force[0], rows), lambda values: np.isin(values, full))

    def _after(self, changes: int, rows: np.ndarray) -> np.ndarray:
        values = self._newest[rows]
        while (later := self._set_by[values] > changes).any():
            values[later] = self._replaced[values[later]]
        return np.asarray(values)


class Attributes:
    """Each attribute's History, which is read when it is first asked for."""

    def __init__(
        self, rows: int, files: list[tuple[Path, RowsOf]], changes: list[Path], rows_of: RowsOf
    ) -> None:
        """`files` give the first values of the rows that their functions find, and the first names all."""
        self._rows, self._histories = rows, dict[str, History]()
        self._files = [(path, own(_column_of(path, "item_id").to_numpy())) for path, own in files]
        tables = map(parquet.read_table, changes)
        self._changes = [(table, rows_of(table["item_id"].to_numpy())) for table in tables]

    def __getitem__(self, name: str) -> History:
        if name not in self._histories:
            first = Column.empty(self._rows)
            for number, (path, rows) in enumerate(self._files):
                if number == 0 or name in parquet.read_schema(path).names:
                    first = first.with_cells(_column_of(path, name), rows)
            changes = [
                (number, table[name].combine_chunks(), rows)
                for number, (table, rows) in enumerate(self._changes, 1)
                if name in table.column_names
            ]
            self._histories[name] = History(first, changes)
        return self._histories[name]


def _column_of(path: Path, name: str) -> pa.Array:
    return parquet.read_table(path, columns=[name])[name].combine_chunks()
