"""Draws requests that set any of the API's fields together.

Features break where they meet, so each field is drawn apart from the others. A user's exclusions come from
that user's earlier answers, as a feed's are.
"""

from dataclasses import dataclass, field
from typing import Any

import numpy as np
from pyarrow import parquet

from genpin import SeenFilter
from genpin.v1 import candidates_pb2 as pb
from harness.attribute_workload import DAY, NOW, Filters
from harness.export import Export

USERS = 150
MOST_EXCLUDED = 10_000
MOST_NESTING = 4
UNKNOWN_ITEM = -5
_CAPS = [("creator", 3), ("creator", 3), ("creator", 1), ("language", 40), ("topic", 25), ("age_rating", 150)]
_ATTRIBUTES = [
    "creator",
    "topic",
    "language",
    "regions",
    "age_rating",
    "tags",
    "uploaded",
    "seconds",
    "quality",
]

Fields = dict[str, Any]


def _vectors_in(fields: Fields) -> int:
    """For either of the two training runs."""
    return max(1, len(fields.get("like_item_ids", ())), len(fields.get("query_vectors", ())) // 2)


@dataclass
class Known:
    """What a client has learnt of the cluster so far."""

    cluster_id: str = ""
    generation: int = 0  # the newest, which may be a canary
    position: int = 0
    uploaded: list[int] = field(default_factory=list)


class RequestDraws:
    """`exports` are one for each training run. Each catalog has the `settled` items from the start."""

    def __init__(self, exports: list[Export], settled: np.ndarray, known: Known, seed: int) -> None:
        self._rng, self._settled, self._known = np.random.default_rng([seed, 9]), settled, known
        self._filters = Filters(parquet.read_table(exports[0].attributes, columns=["creator", "topic"]), seed)
        self._histories = exports[0].first_requests(USERS)
        self._vectors = {one.training_run: np.load(one.vectors, mmap_mode="r") for one in exports}
        self._seen = [np.zeros(0, np.int64) for _ in range(USERS)]

    def note(self, request: pb.CandidatesRequest, item_ids: np.ndarray) -> None:
        """Its user has now seen most of the answer's beginning."""
        user = request.tag % USERS
        shown = item_ids[: self._rng.integers(1 + len(item_ids))]
        shown = shown[self._rng.random(len(shown)) < 0.8]
        self._seen[user] = np.concatenate([self._seen[user], shown[~np.isin(shown, self._seen[user])]])

    def draw(self, number: int) -> pb.CandidatesRequest:
        """Its tag tells both `number` and the user."""
        user = int(USERS * self._rng.random() ** 2)
        fields: Fields = {"tag": number * USERS + user} | self._vectors_of(user) | self._exclusions(user)
        fields |= self._selection() | self._routing() | self._extras(user)
        if self._chance(0.3):
            return pb.CandidatesRequest(**fields, sources=self._sources(fields))
        fields["count"] = self._count()
        if "cap" not in fields and self._chance(0.15):
            fields["min_per_vector"] = int(
                self._rng.integers(1 + (fields["count"] or 200) // _vectors_in(fields))
            )
        return pb.CandidatesRequest(**fields)

    def _chance(self, share: float) -> bool:
        return bool(self._rng.random() < share)

    def _one_of(self, *choices: Any) -> Any:
        return choices[self._rng.integers(len(choices))]

    def _count(self) -> int:
        short, long = self._rng.integers(1, 200), self._rng.integers(200, 2001)
        return int(self._one_of(0, 200, 200, 400, 1000, 1000, 2000, short, long))

    def _sources(self, request: Fields) -> list[Fields]:
        """Many want the same items."""
        sources, items, vectors = [], 2000, 16
        for _ in range(self._one_of(1, 2, 2, 3, 3, 4, 8)):
            source: Fields = {
                "count": min(items, self._one_of(200, 200, 300, 1000, int(self._rng.integers(1, 200))))
            }
            if self._chance(0.5):
                source["filter"] = self._conditions()
            if self._chance(0.3):
                source["like_item_ids"] = [
                    UNKNOWN_ITEM if self._chance(0.2) else i for i in self._some_items(4)
                ]
            if self._chance(0.2):
                source["boosts"] = self._boosts()
            items -= source["count"]
            vectors -= _vectors_in(source if "like_item_ids" in source else request)
            if vectors >= 0 and source["count"] > 0:
                sources.append(source)
        return sources

    def _some_items(self, most: int) -> list[int]:
        items = self._rng.choice(self._settled, self._rng.integers(1, most + 1)).tolist()
        if self._known.uploaded and self._chance(0.2):
            items[-1] = self._known.uploaded[self._rng.integers(len(self._known.uploaded))]
        return list(items)

    def _vectors_of(self, user: int) -> Fields:
        if self._chance(0.12):
            return {"like_item_ids": self._some_items(self._one_of(1, 4, 4, 16))}
        if self._chance(0.1):
            rows = self._rng.integers(len(self._settled), size=(self._one_of(1, 2, 5), 3))
            lengths = self._rng.lognormal(0, self._one_of(0.1, 1), len(rows))
            return {
                "query_vectors": [
                    {"training_run": run, "values": (length * vectors[own].mean(0)).tolist()}
                    for own, length in zip(rows, lengths)
                    for run, vectors in self._vectors.items()
                ]
            }
        history = self._histories[user]
        weights = history["weights"] * self._rng.uniform(0.9, 1.1, len(history["weights"]))
        return {"item_ids": history["item_ids"], "weights": weights.tolist() if self._chance(0.8) else []}

    def _exclusions(self, user: int) -> Fields:
        fields: Fields = {}
        if self._chance(0.5):
            newest = self._seen[user][-self._one_of(30, 200, 750, 750, 3000, MOST_EXCLUDED - 1) :]
            fields["exclude_item_ids"] = [*newest.tolist(), UNKNOWN_ITEM]
        if self._chance(0.25):
            seen = self._seen[user][-self._one_of(200, 750, 5000, 50_000) :]
            fields["exclude_bloom"] = bytes(SeenFilter.of(seen))
        return fields

    def _conditions(self, nesting: int = 0) -> list[Fields]:
        if nesting < MOST_NESTING and self._chance(0.25):
            branches = [{"all": self._conditions(nesting + 1)} for _ in range(self._one_of(1, 2, 2, 3))]
            return [{"either": branches}]
        if self._chance(0.2):
            return [{"attribute": "uploaded", "min": NOW - int(self._rng.uniform(0.2, 3) * DAY)}]
        if self._chance(0.15):
            return list(self._filters.at_random(self._rng.uniform(0.1, 1))["filter"])
        return list(self._filters.kinds[self._one_of("combined", "region", *self._filters.kinds)]()["filter"])

    def _boost(self) -> Fields:
        """From one that only breaks near ties to one that outweighs every product."""
        size = self._one_of(1, 1, 1, -1) * 10 ** self._rng.uniform(-2.5, self._one_of(-0.5, -0.5, 1))
        half_life = DAY * 10 ** self._rng.uniform(-2, 1.5)
        boost: Fields = self._one_of(
            {"weight": size, "when": self._conditions()},
            {"weight": size, "attribute": "quality"},
            {"weight": size / 100, "attribute": self._one_of("seconds", "age_rating")},
            {"weight": size / 100 / DAY, "attribute": "uploaded"},
            {"weight": size, "attribute": "uploaded", "origin": NOW, "half_life": half_life},
            {"weight": size, "attribute": "seconds", "origin": 30, "half_life": 10},
        )
        return {"when": self._conditions()} | boost if self._chance(0.15) else boost

    def _boosts(self) -> list[Fields]:
        return [self._boost() for _ in range(self._one_of(1, 1, 1, 2, 2, 4))]

    def _selection(self) -> Fields:
        fields: Fields = {
            "filter": [one for _ in range(self._one_of(0, 1, 1, 1, 2)) for one in self._conditions()]
        }
        if self._chance(0.3):
            fields["boosts"] = self._boosts()
        if self._chance(0.5):
            fields["cap"] = dict(zip(("attribute", "most"), self._one_of(*_CAPS)))
        return fields

    def _routing(self) -> Fields:
        key = str(self._rng.integers(400))
        return (
            dict(self._one_of({}, {"routing_id": key}, {"routing_key": key.encode()}))
            | ({"model": "default"} if self._chance(0.1) else {})
            | ({"min_generation": self._known.generation} if self._chance(0.1) else {})
            | ({"min_position": self._known.position} if self._chance(0.3) else {})
            | ({"cluster_id": self._known.cluster_id} if self._chance(0.2) else {})
        )

    def _extras(self, user: int) -> Fields:
        fields: Fields = {
            "require_complete": self._chance(0.05),
            "return_user_vector": self._chance(0.2),
            "return_item_vectors": self._chance(0.03),
            "return_currency": self._chance(0.1),
            "timeout_ms": self._one_of(0, 0, 900),
        }
        if self._chance(0.2):
            fields["return_attributes"] = self._rng.permutation(_ATTRIBUTES)[: self._one_of(1, 2, 3)].tolist()
        if self._chance(0.08):
            items = [UNKNOWN_ITEM, *self._some_items(1), *self._seen[user][-3:].tolist()]
            fields["explain_item_id"] = self._one_of(*items)
        return fields
