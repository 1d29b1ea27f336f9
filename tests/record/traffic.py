"""Draws uneven requests that combine every field of the API."""

import json
import math
import random
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import attributes
import numpy as np
import training
import wire
from events import now
from hashes import Array
from world import BUSY_TOPICS, SEEN_LISTS, TOPICS, USERS, World

_INVALID: list[dict[str, Any]] = [
    {"count": 2001},
    {"weights": [math.nan]},
    {"filter": [{"attribute": "unknown", "any_of": ["x"]}]},
    {"filter": [{"attribute": "age"}]},
    {"filter": [{"attribute": "category", "min": 1}]},
    {"cap": {"attribute": "creator", "most": 0}},
    {"cap": {"attribute": "regions", "most": 2}},
    {"cap": {"attribute": "creator", "most": 2}, "min_per_vector": 1},
    {"exclude_bloom": bytes(33)},
    {"like_item_ids": range(17)},
]


@dataclass
class Question:
    request: wire.Message
    user: int
    kind: str = "sound"
    seen: int | None = None
    sent: float = 0


class Traffic:
    def __init__(self, world: World, work: Path, number: int) -> None:
        self._world, self._work = world, work
        self._rng, self._numbers = (
            random.Random(f"{world.seed} {number}"),
            np.random.default_rng([world.seed, number]),
        )
        self._news: dict[str, Any] = {"position": 0, "uploaded": world.catalog, "runs": []}
        self._news_read = 0.0
        self._tables: dict[str, Array] = {}
        self._shown: dict[int, list[int]] = {}  # to each user who is paging
        self._newest: dict[str, int] = {}  # each model's highest generation in an answer

    def learn(self, question: Question, response: wire.Message) -> None:
        self._newest[response.model] = max(self._newest.get(response.model, 0), response.generation)
        if question.kind == "page":
            self._shown.setdefault(question.user, []).extend(response.item_ids)

    def _chance(self, share: float) -> bool:
        return self._rng.random() < share

    def _upload(self) -> int:
        """The row of one, as often among the latest as not."""
        first, last = self._world.catalog, min(self._news["uploaded"], self._world.size - 1)
        return self._rng.randint(max(first, last - 60) if self._chance(0.5) else first, last)

    def _history(self, user: int) -> wire.Message:
        rng, ids, form = self._rng, self._world.users[user], self._rng.random()
        if form < 0.003:
            ids = rng.choices(ids, k=rng.choice([200, 767, 768, 3000, 10_000]))
        elif form < 0.03:
            ids = ids[: rng.randrange(2)]
        elif form < 0.06:
            ids = ids + self._numbers.integers(-(2**63), 2**63, 5).tolist()
        request = wire.Request(item_ids=ids, features=training.features(self._numbers, len(ids)))
        if self._chance(0.9):
            scale = rng.choices([1, 1e-6, 1e6], [96, 2, 2])[0]
            request.weights.extend(
                (self._numbers.uniform(rng.choice([-0.3, 0.1, 0.1]), 1, len(ids)) * scale).tolist()
            )
        return request

    def _condition(self, name: str) -> dict[str, Any]:
        rng = self._rng
        condition = {"attribute": name, "allow_missing": self._chance(0.3)}
        if name in ("quality", "age"):
            low, high = sorted(self._numbers.choice(attributes.SCALARS[name], 2).tolist())
            return condition | rng.choice([{"min": low}, {"max": high}, {"min": low, "max": high}])
        if name in attributes.LISTS:
            members: list[Any] = attributes.REGIONS if name == "regions" else attributes.TAGS
            listed = rng.sample(members, rng.randint(1, 3))
        else:
            size = rng.choice([1, 5, 40, 300] if name == "creator" else [1, 2, 8])
            listed = attributes.SCALARS[name][attributes.draw(name, np.arange(size), self._numbers)].tolist()
        suffix = "_ints" if attributes.FIELD[name] == "ints" else ""
        tests = rng.choice(
            [{"any_of": listed}] * 2 + [{"none_of": listed}, {"any_of": listed[1:], "none_of": listed[:1]}]
        )
        return condition | {test + suffix: values for test, values in tests.items()}

    def _choose_vectors(self, request: wire.Message) -> None:
        rng, source, vectors = (
            self._rng,
            self._rng.random(),
            self._rng.choices([1, 2, 4, 16], [50, 28, 20, 2])[0],
        )
        if source < 0.1:
            # The odd rows are in every catalog, and uploads in nearly every generation.
            rows = {
                self._upload() if self._chance(0.7) else rng.choice(self._world.odd) for _ in range(vectors)
            }
            request.like_item_ids.extend(self._world.ids[list(rows)].tolist())
            request.min_position = self._news["position"] * self._chance(0.6)
        elif source < 0.2:
            given = []
            for run in [run for run in self._news["runs"] if self._chance(0.95)][: 64 // vectors]:
                if run not in self._tables:
                    self._tables[run] = np.load(self._work / f"{run}.npy")
                for _ in range(vectors):
                    near = self._tables[run][rng.randrange(BUSY_TOPICS) :: TOPICS]
                    given.append(
                        {
                            "training_run": run,
                            "values": (self._numbers.random(len(near)) ** 4 @ near).tolist(),
                        }
                    )
            request.MergeFrom(wire.Request(query_vectors=rng.sample(given, len(given))))
        most = (request.count or 200) // max(vectors, training.MOST_INTERESTS)
        if most and self._chance(0.25 if source < 0.2 else 0.04):
            request.min_per_vector = rng.choice([1, most, rng.randint(1, most)])

    def _narrow(self, question: Question) -> None:
        rng, request = self._rng, question.request
        if self._chance(0.06):  # So few are eligible that the answer must hold every one.
            batches = [self._upload() // attributes.ITEMS_OF_A_BATCH for _ in range(rng.randint(1, 10))]
            request.filter.add(attribute="batch", any_of_ints=batches)
            request.min_position = self._news["position"] * self._chance(0.5)
        for name in rng.sample(attributes.CHANGEABLE, rng.choices([0, 1, 2, 4], [62, 23, 12, 3])[0]):
            request.filter.add(**self._condition(name))
        if not request.min_per_vector and self._chance(0.15):
            request.cap.attribute = rng.choice(["creator", "creator", "creator", "category", "age", "batch"])
            request.cap.most = rng.choice([1, 2, 3, 10, 60])
        if self._chance(0.12):
            question.seen = question.user % SEEN_LISTS
            request.exclude_bloom = self._world.seen[question.seen]
        if self._chance(0.08):
            question.kind = "page"
            if self._chance(0.25):
                self._shown.pop(question.user, None)
            request.exclude_item_ids.extend(self._shown.get(question.user, [])[:10_000])

    def _address(self, request: wire.Message) -> None:
        rng = self._rng
        request.model = rng.choices(["", "default", "wide", "split", "feed"], [25, 10, 15, 25, 25])[0]
        if self._chance(0.85):
            request.routing_key = (
                f"user-{rng.randrange(400)}".encode() if self._chance(0.5) else rng.randbytes(9)
            )
        if self._chance(0.15):
            request.min_generation = self._newest.get(request.model or "default", 0) + self._chance(0.05)
        if self._chance(0.03):
            request.min_position = self._news["position"] + 10**6 * self._chance(0.02)

    def draw(self) -> Question:
        rng = self._rng
        if now() - self._news_read > 0.05 and (self._work / "news.json").exists():
            self._news, self._news_read = json.loads((self._work / "news.json").read_text()), now()
        user = min(int(rng.paretovariate(0.45)) - 1, rng.randrange(USERS))
        request, oddity = self._history(user), rng.random()
        if oddity < 0.004:
            request.MergeFrom(wire.Request(**rng.choice(_INVALID)))
            return Question(request, user, "invalid")
        if oddity < 0.005:
            request.model = "unknown"
            return Question(request, user)
        if oddity < 0.0055:  # It crashes a tower that divides. Without a key, it ends no sound canary.
            request.features["num"].ints[0], request.features["den"].ints[0] = (
                -(2**63),
                rng.choice([0, 0, -1]),
            )
            return Question(request, user)
        if oddity < 0.012:
            request.features["slot"].ints[0] = training.SLOTS + 5
        counts = [0, 200, 1, rng.randint(2, 199), rng.randint(201, 700), rng.choice([768, 1500, 2000])]
        request.count = rng.choices(counts, [65, 12, 2, 15, 5, 1])[0]
        request.timeout_ms = rng.choices([0, 700, rng.randint(100, 400), rng.randint(1, 40)], [83, 10, 5, 2])[
            0
        ]
        request.return_user_vector, request.return_currency = self._chance(0.3), self._chance(0.2)
        request.require_complete = self._chance(0.06)
        request.return_item_vectors = self._chance(0.05 if 0 < request.count < 50 else 0.002)
        if self._chance(0.005):
            request.explain_item_id = (
                self._world.ids[self._upload()] if self._chance(0.5) else self._world.users[user][0]
            )
        question = Question(request, user)
        self._address(request)
        self._choose_vectors(request)
        self._narrow(question)
        return question
