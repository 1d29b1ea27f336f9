"""The reference workload's attributes, and the filters that its users send.

Creators, languages, regions, ratings and tags follow the topics, so a filter on them may leave nothing near a
user. `withheld_in`, `uploaded`, `seconds` and `quality` are independent of the vectors.
"""

from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import pyarrow as pa

NOW = 1_800_000_000  # Unix seconds
DAY = 86_400
LANGUAGES = [
    "en",
    "es",
    "pt",
    "id",
    "hi",
    "ar",
    "ru",
    "vi",
    "th",
    "tr",
    "de",
    "fr",
    "ja",
    "ko",
    "it",
    "pl",
    "nl",
    "uk",
    "ms",
    "tl",
    "ro",
    "bn",
    "ur",
    "fa",
    "el",
    "cs",
    "hu",
    "sv",
    "he",
    "fi",
]
REGIONS = [
    "US",
    "MX",
    "BR",
    "ID",
    "IN",
    "EG",
    "RU",
    "VN",
    "TH",
    "TR",
    "DE",
    "FR",
    "JP",
    "KR",
    "IT",
    "PL",
    "NL",
    "UA",
    "MY",
    "PH",
    "RO",
    "BD",
    "PK",
    "IR",
    "GR",
    "CZ",
    "HU",
    "SE",
    "IL",
    "FI",
]
RATINGS = np.array([0, 7, 12, 16, 18], np.int8)
_ITEMS_PER_CREATOR = 40
_PIECE = 2_000_000  # items
_RAREST = 1e-5  # share of the catalog

Fields = dict[str, Any]


def skewed(rng: np.random.Generator, limit: np.ndarray | int, size: int) -> np.ndarray:
    """Numbers below `limit`, of which each is about as likely as 1 / (number + 1)."""
    return np.asarray((np.add(limit, 1.0) ** rng.random(size)).astype(np.int64) - 1)


def _lists(values: pa.Array, kept: np.ndarray) -> pa.Array:
    """`values` has one for each cell of `kept`, which has a row for each list."""
    starts = np.concatenate([[0], np.cumsum(kept.sum(axis=1))]).astype(np.int32)
    return pa.ListArray.from_arrays(starts, values.filter(kept.ravel()))


def draw_attributes(ids: np.ndarray, topic: np.ndarray, seed: int, generation: int) -> Iterator[pa.Table]:
    """In pieces, each an even sample of the catalog. Only `quality` differs between generations."""
    rng, pieces, sizes = np.random.default_rng([seed, 5]), -(-len(ids) // _PIECE), np.bincount(topic)
    qualities, first_draws = np.random.default_rng([seed, 6, generation]), dict[str, np.ndarray]()
    for piece in range(pieces):
        table = _draw_piece(rng, ids[piece::pieces], topic[piece::pieces], sizes, first_draws.setdefault)
        table = table.append_column("quality", pa.array(qualities.random(len(table))))
        countries = pa.array(REGIONS).take(skewed(rng, len(REGIONS), 3 * len(table)))
        yield table.append_column("withheld_in", _lists(countries, rng.random((len(table), 3)) < 0.1))


def _draw_piece(
    rng: np.random.Generator,
    ids: np.ndarray,
    topic: np.ndarray,
    sizes: np.ndarray,
    shared: Callable[[str, np.ndarray], np.ndarray],
) -> pa.Table:
    """`shared` gives the first piece's draw of that name."""
    items = len(ids)

    def mostly(own: np.ndarray, share: float) -> np.ndarray:
        return np.where(rng.random(items) < share, own, rng.permutation(own))

    def absent(share: float) -> np.ndarray:
        return np.asarray(rng.random(items) < share)

    creators = 1 + sizes // _ITEMS_PER_CREATOR
    creator = mostly((np.cumsum(creators) - creators)[topic] + skewed(rng, creators[topic], items), 0.9)
    language = mostly(shared("language", skewed(rng, len(LANGUAGES), len(sizes)))[topic], 0.85)
    regions = np.column_stack([language, *(skewed(rng, len(REGIONS), items) for _ in range(4))])
    usual_rating = shared("rating", rng.choice(RATINGS, len(sizes), p=[0.45, 0.2, 0.2, 0.1, 0.05]))
    rating = mostly(usual_rating[topic], 0.7)
    tags = np.column_stack([100 + topic * 8 + skewed(rng, 8, items), skewed(rng, 100, items)])
    columns = {
        "item_id": ids,
        "creator": shared("creator", rng.integers(-(2**63), 2**63, creators.sum()))[creator],
        "topic": topic.astype(np.int32),
        "language": pa.array(LANGUAGES).take(pa.array(language, mask=absent(0.02))),
        "regions": _lists(
            pa.array(REGIONS).take(regions.ravel()), rng.random(regions.shape) < [0.98, 0.6, 0.4, 0.2, 0.1]
        ),
        "age_rating": pa.array(rating, mask=absent(0.03)),
        "tags": _lists(pa.array(tags.ravel()), rng.random(tags.shape) < 0.6),
        "uploaded": NOW - rng.exponential(30 * DAY, items).astype(np.int64),
        "seconds": pa.array(rng.lognormal(3.2, 0.8, items).astype(np.float32), mask=absent(0.01)),
    }
    return pa.table(columns)


class Filters:
    """Each kind draws the fields that one request adds, as proto3 JSON."""

    def __init__(self, attributes: pa.Table, seed: int) -> None:
        self._rng = np.random.default_rng([seed, 7])
        self._creators = attributes["creator"].to_numpy()
        self._topic_ends = np.cumsum(np.bincount(attributes["topic"].to_numpy())) / len(attributes)
        self.kinds: dict[str, Callable[[], Fields]] = {
            "region": lambda: {"filter": [self._region()]},
            "combined": lambda: {
                "filter": [self._region(), self._rating(), self._young(), self._blocked(30)]
            },
            "blocked": lambda: {"filter": [self._blocked(2000)]},
            "followed": lambda: {"filter": [{"attribute": "creator", "any_of_ints": self._some(200)}]},
            "language": lambda: {"filter": [{"attribute": "language", "any_of": [self._pick(LANGUAGES)]}]},
            "tags": lambda: {"filter": [self._tags(), {"attribute": "seconds", "min": 5, "max": 60.5}]},
            "random": lambda: self.at_random(self._share()),
            "topics": lambda: self.by_topic(self._share()),
        }

    def draw(self) -> Fields:
        """Any kind, at selectivities from 0.001% to 100%. A third have a cap, and some have only that."""
        fields = self.kinds[self._pick(list(self.kinds))]()
        if self._rng.random() < 1 / 3:
            attribute, most = [("creator", 3), ("creator", 1), ("language", 40)][skewed(self._rng, 3, 1)[0]]
            fields = (fields if self._rng.random() < 0.8 else {}) | cap(attribute, most)
        return fields

    def at_random(self, share: float) -> Fields:
        low = self._rng.random() * (1 - share)
        return {"filter": [{"attribute": "quality", "min": low, "max": low + share}]}

    def in_branches(self, share: float, branches: int) -> Fields:
        """An `either` of random ranges that do not overlap."""
        lows = (np.arange(branches) + self._rng.random(branches) * (1 - share)) / branches
        ranges = [
            {"attribute": "quality", "min": low, "max": low + share / branches} for low in lows.tolist()
        ]
        return {"filter": [{"either": [{"all": [each]} for each in ranges]}]}

    def by_topic(self, share: float) -> Fields:
        """Neighbouring topics, thinned at random if they are more than `share`."""
        low = self._rng.random() * (1 - share)
        first, last = np.searchsorted(self._topic_ends[:-1], [low, low + share]).tolist()
        whole = self._topic_ends[last] - (self._topic_ends[first - 1] if first else 0)
        topics = {"attribute": "topic", "min": first, "max": last}
        return {"filter": [topics, {"attribute": "quality", "max": share / whole}]}

    def _share(self) -> float:
        return float(_RAREST ** max(0, self._rng.uniform(-0.05, 1)))

    def _pick(self, values: list[str]) -> str:
        return values[int(skewed(self._rng, len(values), 1)[0])]

    def _some(self, creators: int) -> list[int]:
        return list(np.unique(self._rng.choice(self._creators, creators)).tolist())

    def _region(self) -> Fields:
        return {"attribute": "regions", "any_of": [self._pick(REGIONS)]}

    def _rating(self) -> Fields:
        return {"attribute": "age_rating", "max": int(self._rng.choice(RATINGS[2:]))}

    def _young(self) -> Fields:
        return {"attribute": "uploaded", "min": NOW - int(self._rng.uniform(1, 60) * DAY)}

    def _blocked(self, creators: int) -> Fields:
        return {"attribute": "creator", "none_of_ints": self._some(creators)}

    def _tags(self) -> Fields:
        return {
            "attribute": "tags",
            "none_of_ints": skewed(self._rng, 100, 5).tolist(),
            "allow_missing": True,
        }


def cap(attribute: str, most: int) -> Fields:
    return {"cap": {"attribute": attribute, "most": most}}
