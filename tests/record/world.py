"""All that follows from the seed alone: items, attributes and their changes, users, and seen lists.

An item is known by its row. Exports draw on the rows below `catalog`, and the others are uploaded in order.
"""

from typing import Any

import attributes
import numpy as np
from attributes import Columns
from hashes import Array, bloom_of

TOWER_ROWS = 2003  # A tower embeds an id by its remainder.
UPLOADS, LATENT, TOPICS, BUSY_TOPICS, USERS, SEEN_LISTS = 50_000, 48, 80, 14, 600, 24


class World:
    def __init__(self, seed: int, catalog: int) -> None:
        rng = np.random.default_rng(seed)
        self.seed, self.catalog, self.size = seed, catalog, catalog + UPLOADS
        rows = np.arange(self.size)
        share = np.arange(1, TOPICS + 1) ** -0.6
        self.topic = rng.choice(TOPICS, size=self.size, p=share / share.sum())
        self.topic[:TOWER_ROWS] = rows[:TOWER_ROWS] % TOPICS
        latent = 1.1 * rng.standard_normal((TOPICS, LATENT), np.float32)[self.topic]
        latent += rng.standard_normal(latent.shape, np.float32)
        self.latent = latent / np.linalg.norm(latent, axis=1, keepdims=True)
        distinct = rng.permutation(np.unique(rng.integers(-(2**50), 2**50, 2 * self.size)))
        self.ids = distinct[: self.size] * TOWER_ROWS + rows % TOWER_ROWS
        self.odd = np.array([0, TOWER_ROWS, TOWER_ROWS + 1, TOWER_ROWS + 2, catalog + 1])
        self.ids[self.odd] = [0, -(2**63), 2**63 - 1, 2**53 + 1, -1]
        self.latent[self.odd[1:]] = 1.5 * self.latent[1:5]
        self._by_id = np.argsort(self.ids)
        self._sorted_ids = self.ids[self._by_id]
        self.first_values = {name: attributes.draw(name, rows, rng) for name in attributes.NAMES}
        self.takedown_groups = self._takedown_groups(rng)
        # Each has a writer of its own, which makes one change after another.
        busy = rng.permutation(rows[self.topic < BUSY_TOPICS])
        self.change_groups = np.split(busy[:9000], [40, 600, 3000])
        self.samples = [self._user(rng, TOPICS) for _ in range(1200)]
        self.users = [self._user(rng, BUSY_TOPICS) for _ in range(USERS)]
        self.seen = [self._seen_list(rng, number, busy) for number in range(SEEN_LISTS)]

    def _takedown_groups(self, rng: np.random.Generator) -> list[Array]:
        """Each goes and returns as one: the odd ids, a topic, a fifth of all, and bits of busy topics."""
        group = np.where(self.topic < BUSY_TOPICS, rng.integers(3, 24, self.size), -1)
        group[rng.random(self.size) < 0.2] = 2
        group[self.topic == 1] = 1
        group[self.odd] = 0
        return [np.flatnonzero(group == number) for number in range(8)]

    def _user(self, rng: np.random.Generator, topics: int) -> list[int]:
        liked = np.isin(self.topic[:TOWER_ROWS], rng.integers(topics, size=rng.integers(1, 4)))
        return list(self.ids[rng.choice(np.flatnonzero(liked), rng.integers(3, 40))].tolist())

    def _seen_list(self, rng: np.random.Generator, user: int, busy: Array) -> bytes:
        """Half are the user's very best items, and some filters are overfull."""
        count = int(rng.choice([1, 100, 1000, 5000, 20_000]))
        nearest = np.argsort(-self.latent @ self.latent[self.rows(self.users[user])].sum(axis=0))
        size = min(32 * int(1 + count * rng.choice([0.3, 1.3, 1.3, 8]) / 32), 128 * 1024)
        return bloom_of(self.ids[rng.choice(busy, count) if user % 2 else nearest[:count]], size)

    def rows(self, ids: Any) -> Array:
        """The row of each id, or -1."""
        wanted = np.array(list(ids), np.int64)
        places = np.minimum(np.searchsorted(self._sorted_ids, wanted), self.size - 1)
        return np.where(self._sorted_ids[places] == wanted, self._by_id[places], -1)

    def change(self, group: int, version: int) -> Columns:
        """What a group's change of that number, from 1, sets."""
        rng = np.random.default_rng([self.seed, 5, group, version])
        names = rng.choice(attributes.CHANGEABLE, rng.integers(1, 5), replace=False).tolist()
        return {name: attributes.draw(name, self.change_groups[group], rng) for name in names}

    def values_after(self, versions: tuple[int, ...]) -> Columns:
        """All items' attributes, once each group has had so many changes."""
        columns = {name: codes.astype(np.int16) for name, codes in self.first_values.items()}
        for group, last in enumerate(versions):
            unset = set(attributes.CHANGEABLE)
            for version in range(last, 0, -1):
                change = self.change(group, version) if unset else {}
                for name in unset & set(change):
                    columns[name][self.change_groups[group]] = change[name]
                unset -= set(change)
        return columns
