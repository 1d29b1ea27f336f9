"""What a feed's filters test, as one small record for each row of the catalog."""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa
from pyarrow import compute, parquet

from harness.attribute_workload import LANGUAGES, REGIONS, Fields
from harness.export import Export

NONE = -1  # of a language or a rating
ITEM = np.dtype(
    [("creator", "i8"), ("uploaded", "i8"), ("withheld_in", "u4"), ("language", "i1"), ("age_rating", "i1")]
)


def read_items(export: Export) -> np.ndarray:
    """A language is its place in LANGUAGES, and `withheld_in` has a bit for each of REGIONS."""
    ids = np.load(export.ids)  # which ascend
    items = np.zeros(len(ids), ITEM)
    for batch in parquet.ParquetFile(export.attributes).iter_batches(
        columns=["item_id", *(ITEM.names or ())]
    ):
        piece, withheld = np.zeros(len(batch), ITEM), batch["withheld_in"]
        piece["creator"], piece["uploaded"] = batch["creator"], batch["uploaded"]
        piece["language"] = compute.index_in(batch["language"], pa.array(LANGUAGES)).fill_null(NONE)
        piece["age_rating"] = batch["age_rating"].fill_null(NONE)
        bits = 1 << compute.index_in(withheld.flatten(), pa.array(REGIONS)).to_numpy().astype(np.uint32)
        np.bitwise_or.at(piece["withheld_in"], compute.list_parent_indices(withheld).to_numpy(), bits)
        items[np.searchsorted(ids, batch["item_id"].to_numpy())] = piece
    return items


@dataclass
class Filter:
    languages: list[int]
    country: int
    age: int
    since: int
    blocked: np.ndarray

    def passes(self, items: np.ndarray) -> np.ndarray:
        read = np.zeros(len(LANGUAGES) + 1, bool)  # NONE reads the last.
        read[self.languages] = True
        passing = read[items["language"]] & (items["withheld_in"] >> self.country & 1 == 0)
        passing &= (items["age_rating"] != NONE) & (items["age_rating"] <= self.age)
        passing &= items["uploaded"] >= self.since
        passing[passing] = ~np.isin(items["creator"][passing], self.blocked)
        return np.asarray(passing)

    def conditions(self) -> list[Fields]:
        blocked = [{"attribute": "creator", "none_of_ints": self.blocked.tolist()}]
        return [
            {"attribute": "language", "any_of": [LANGUAGES[number] for number in self.languages]},
            {"attribute": "withheld_in", "none_of": [REGIONS[self.country]], "allow_missing": True},
            {"attribute": "age_rating", "max": self.age},
            {"attribute": "uploaded", "min": self.since},
            *(blocked if len(self.blocked) else []),
        ]
