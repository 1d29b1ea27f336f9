"""Item rows with their tags, and the seal of their catalog."""

import json
import re
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from hashlib import sha256
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from genpin._arrays import as_array
from genpin._labels import check_labels, has_default_index

FORMAT = 1
_CHUNK_ROWS = 4096


def as_ids(item_ids: ArrayLike) -> np.ndarray:
    """A copy as int64. Unsigned ids keep their bits."""
    ids = as_array(item_ids)
    if ids.ndim != 1 or (ids.size and ids.dtype.kind not in "iu"):
        raise ValueError(
            f"the ids are {ids.dtype} of shape {ids.shape}: "
            "pass one integer for each item, which genpin.hash_id gives for a string"
        )
    return ids.astype(np.int64)


def _as_id(checkpoint: object) -> str:
    if not isinstance(checkpoint, str) or not re.fullmatch("[0-9a-f]{64}", checkpoint):
        raise TypeError(
            f"this {type(checkpoint).__name__} is no checkpoint id: pass seal.Checkpoint(directory).id"
        )
    return checkpoint


def _tags(checkpoint: str, steps: Sequence[str], ids: np.ndarray, vectors: np.ndarray) -> np.ndarray:
    key = checkpoint
    for step in steps:
        key = sha256((key + step).encode()).hexdigest()
    layout = np.dtype([("key", "S64"), ("id", "<i8"), ("vector", "<f4", vectors.shape[1:])])
    tags = np.empty(len(ids), np.int64)
    for first in range(0, len(ids), _CHUNK_ROWS):
        chunk = slice(first, first + _CHUNK_ROWS)
        rows = np.empty(len(ids[chunk]), layout)
        rows["key"], rows["id"], rows["vector"] = key.encode(), ids[chunk], vectors[chunk]
        rows["vector"] += 0  # -0 becomes 0
        digests = [sha256(row).digest() for row in rows.view(f"V{layout.itemsize}").tolist()]
        tags[chunk] = np.frombuffer(b"".join(digests), "<i8")[::4]
    return tags


def catalog_seal(checkpoint: str, item_ids: ArrayLike, steps: Sequence[str] = ()) -> str:
    """The text of `_seal.json`, which the driver of a job writes into the directory of its Parquet parts.

    `item_ids` must come from the job's input. Ids read back from its output would hide a lost part.
    `steps` are the names that the job gives to `Rows.transform`, in order.
    """
    ids = np.sort(as_ids(item_ids))
    if len(repeated := ids[1:][ids[1:] == ids[:-1]]):
        raise ValueError(f"the id {repeated[0]} is in the catalog twice: give each item an id of its own")
    mixed = ids.view(np.uint64) + np.uint64(0x9E3779B97F4A7C15)  # SplitMix64
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):
        mixed = (mixed ^ (mixed >> np.uint64(shift))) * np.uint64(factor)
    seal = {"format": FORMAT, "checkpoint": _as_id(checkpoint), "steps": list(steps), "items": len(ids)}
    return json.dumps(seal | {"ids_digest": f"{int(mixed.sum()):016x}"}) + "\n"


@dataclass(frozen=True, eq=False)
class Rows:
    """Items whose tags tie each id and vector to a checkpoint, and to the steps that followed it."""

    ids: np.ndarray
    vectors: np.ndarray
    tags: np.ndarray
    checkpoint: str
    steps: tuple[str, ...] = ()

    def __len__(self) -> int:
        return len(self.ids)

    def __getitem__(self, which: slice | np.ndarray) -> "Rows":
        """Some of the rows, by a slice, a mask or their numbers."""
        return replace(self, ids=self.ids[which], vectors=self.vectors[which], tags=self.tags[which])

    def batches(self, size: int = 65_536) -> Iterator["Rows"]:
        return (self[first : first + size] for first in range(0, len(self), size))

    def transform(self, step: str, change: Callable[[np.ndarray], ArrayLike]) -> "Rows":
        """Checks the tags, applies `change` to a copy of the vectors, and tags the result.

        The new tags cover the name `step`, so rows that missed the step, or had it twice, are refused.
        """
        self.check()
        return tagged(self.checkpoint, (*self.steps, step), self.ids, change(np.array(self.vectors)))

    def carry_over(self, checkpoint: str) -> "Rows":
        """Checks the tags, and declares these vectors fit for the checkpoint of that id."""
        self.check()
        return tagged(_as_id(checkpoint), self.steps, self.ids, self.vectors)

    def to_arrow(self) -> Any:
        """A `pyarrow.RecordBatch` with the columns `item_id`, `vector` and `genpin_tag`."""
        import pyarrow as pa

        lists = pa.FixedSizeListArray.from_arrays(self.vectors.reshape(-1), self.vectors.shape[1])
        columns = [self.ids, lists.cast(pa.list_(lists.type.value_type)), self.tags]
        return pa.record_batch(columns, names=["item_id", "vector", "genpin_tag"])

    @staticmethod
    def from_arrow(table: Any, checkpoint: str, steps: Sequence[str] = ()) -> "Rows":
        """Of a table or batch with the columns of `to_arrow`. The tags are taken as they are."""
        import pyarrow.compute as pc

        ids = as_ids(table["item_id"])
        vectors = np.asarray(pc.list_flatten(table["vector"]))
        vectors = vectors.reshape(len(ids), -1 if len(ids) else 1)
        return Rows(ids, vectors, as_ids(table["genpin_tag"]), checkpoint, tuple(steps))

    def check(self) -> None:
        """Fails unless each row has its tag."""
        wrong = self.ids[_tags(self.checkpoint, self.steps, self.ids, self.vectors) != self.tags]
        if len(wrong):
            raise ValueError(
                f"the seal does not hold: {len(wrong)} of {len(self)} rows, first that of id {wrong[0]}, are "
                f"not from checkpoint {self.checkpoint:.12} with the steps {list(self.steps)}: "
                "embed them again"
            )


def checked_vectors(ids: np.ndarray, output: ArrayLike, id_column: Any = None) -> np.ndarray:
    """A copy, since a model may fill the same array again."""
    # A new frame says no more of its rows than an array does.
    check_labels("the frame of vectors", output, ids, None if has_default_index(output) else id_column)
    vectors = as_array(output).copy()
    if vectors.dtype.kind != "f" or vectors.ndim != 2 or len(vectors) != len(ids):
        raise ValueError(
            f"{len(ids)} ids got {vectors.dtype} of shape {vectors.shape}: return one row of floats for each"
        )
    return vectors


def tagged(checkpoint: str, steps: tuple[str, ...], ids: np.ndarray, output: ArrayLike) -> Rows:
    vectors = checked_vectors(ids, output)
    return Rows(ids, vectors, _tags(checkpoint, steps, ids, vectors), checkpoint, steps)
