"""A feed's users, and a line of the file of requests for each time that one of them asks."""

import base64
import json
from collections.abc import Iterator
from dataclasses import dataclass, replace
from statistics import NormalDist

import numpy as np

from genpin import SeenFilter
from harness.attribute_workload import LANGUAGES, Fields, cap
from harness.export import Export
from harness.feed.items import Filter
from harness.feed.ranking import best_rows
from harness.forks import map_in_forks
from harness.record import Request
from harness.reference import Tower
from make_export import Catalog, zipf_weights

# Each kind's count, and its share of the requests.
KINDS = {"main": (1000, 0.80), "fresh": (200, 0.15), "liked": (400, 0.05)}
FRESH_SHARES = 0.01, 0.02  # of the catalog
LIKED = 4
MOST_OF_A_CREATOR = 3
NEW_SHARE = 0.03  # of users, who have no history and have seen nothing
BUSY_USERS, BUSY_SHARE = 10, 0.05  # of requests
# These are log-normal: the median, the deviation of the logarithm, and the most.
VIEWS = 250, 0.9, 1023
SEEN = 750, 1.82, 99_000
PASSING = 0.25, 0.3, 0.6  # the share of the catalog that passes a filter
MOST_LISTED = 10_000  # A longer seen list comes as a Bloom filter.

# The median user has seen its Rth best item with the chance 1 - exp(-_EXPOSURE / sqrt(R)).
_EXPOSURE = 7.6
_DEEPEST = 16_000  # No answer reaches so far, so further seen items are drawn from the whole catalog.
_SAMPLE = 10_000  # items
_USERS_AT_ONCE = 128

LINE = np.dtype([("user", "i4"), ("kind", "U8"), ("views", "i4"), ("seen", "i4")])


def plan_lines(count: int, rng: np.random.Generator) -> np.ndarray:
    """By user. Lengths are even quantiles, so that the seed does not change the workload's cost."""
    busy = rng.choice(BUSY_USERS, round(BUSY_SHARE * count), p=zipf_weights(BUSY_USERS, 1.0))
    others = count - len(busy)
    normal = np.array([NormalDist().inv_cdf((number + 0.5) / others) for number in range(others)])
    # Who has seen much tends to have a long history.
    by_views = np.argsort(np.argsort(normal + rng.standard_normal(others)))
    typical = np.zeros(len(busy))  # A busy user who was costly too would decide a run.
    lines = np.zeros(count, LINE)
    lines["user"] = np.concatenate([busy, BUSY_USERS + rng.permutation(others)])
    for name, (median, spread, most), own in ("views", VIEWS, normal[by_views]), ("seen", SEEN, normal):
        lines[name] = np.clip(np.round(median * np.exp(spread * np.concatenate([typical, own]))), 1, most)
    new = len(busy) + np.arange(round(NEW_SHARE * others))
    lines["views"][new] = lines["seen"][new] = 0
    # Those with no history come first, and so never ask for what is like it.
    order = np.argsort(np.where(lines["views"] > 0, 1, 1 - KINDS["liked"][1]) * rng.random(count))
    ends = np.cumsum([share for _, share in KINDS.values()]) * count
    lines["kind"][order] = np.array(list(KINDS))[np.searchsorted(ends, np.arange(count) + 0.5)]
    return np.sort(lines, order="user", stable=True)


@dataclass
class _User:
    lines: np.ndarray
    rng: np.random.Generator
    history: Fields
    filter: Filter


class Users:
    """What they have seen is among their best in each of `exports`, so a rollout does not ease the load."""

    def __init__(self, catalog: Catalog, exports: list[Export], items: np.ndarray) -> None:
        self._catalog, self._items, self._ids = catalog, items, np.load(exports[0].ids)
        self._models = [(Tower(each.tower), np.load(each.vectors, mmap_mode="r")) for each in exports]
        self._sample = items[:: max(1, len(items) // _SAMPLE)].copy()
        self._fresh_since = np.quantile(items["uploaded"], 1 - np.array(FRESH_SHARES[::-1]))

    def requests(self, lines: np.ndarray) -> Iterator[str]:
        """The text of `lines`, in pieces."""
        users = np.split(lines, np.flatnonzero(np.diff(lines["user"])) + 1)
        blocks = [users[first : first + _USERS_AT_ONCE] for first in range(0, len(users), _USERS_AT_ONCE)]
        return map_in_forks(self._text_of, blocks)

    def history(self, rng: np.random.Generator, views: int) -> Fields:
        drawn = self._catalog.history(rng, views) if views else {}
        return {key: drawn.get(key, []) for key in ("item_ids", "weights")}

    def _text_of(self, block: list[np.ndarray]) -> str:
        users = list(map(self._draw_user, block))
        depths = np.clip([4 * lines["seen"][0] for lines in block], 400, _DEEPEST)
        rankings = []
        for tower, vectors in self._models:
            embedded = np.stack([tower.embed(Request.from_json(user.history)) for user in users])
            filters = [user.filter for user in users]
            rankings.append(best_rows(np.asarray(vectors), self._items, embedded, filters, depths))
        return "".join(
            json.dumps(request, separators=(",", ":")) + "\n"
            for user, *best in zip(users, *rankings)
            for request in self._requests_of(user, self._draw_seen(user, best))
        )

    def _draw_user(self, lines: np.ndarray) -> _User:
        rng = np.random.default_rng([self._catalog.seed, 9, lines["user"][0]])
        history = self.history(rng, int(lines["views"][0]))
        watched = self._items[np.searchsorted(self._ids, history["item_ids"])]
        return _User(lines, rng, history, self._draw_filter(rng, watched, typical=len(lines) > 1))

    def _draw_filter(self, rng: np.random.Generator, watched: np.ndarray, typical: bool) -> Filter:
        """Its languages and its upload time are fitted to a drawn share of the catalog."""
        median, spread, most = PASSING
        wanted = len(self._sample) * min(
            most, median * np.exp(0 if typical else spread * rng.standard_normal())
        )
        # A user reads the commonest language, and then those that it watches most.
        views = np.bincount(watched["language"][watched["language"] > 0], minlength=len(LANGUAGES))
        others = 1 + np.argsort(-(views[1:] + rng.random(len(views) - 1) / np.arange(1, len(views))))
        strangers = self._items[rng.integers(len(self._items), size=len(watched))]
        met = np.concatenate([watched["creator"], strangers["creator"]])
        blocked = np.unique(rng.permutation(met)[: rng.integers(1, 51)])
        age = int(rng.choice([12, 16, 18], p=[0.1, 0.2, 0.7]))
        own = Filter([0], int(others[0]), age, 0, blocked)
        for language in others.tolist():
            own.languages.append(language)
            if len(times := self._sample["uploaded"][own.passes(self._sample)]) > wanted:
                break
        own.languages.sort()
        own.since = int(np.quantile(times, max(0, 1 - wanted / len(times)))) - int(rng.integers(3600))
        return own

    def _draw_seen(self, user: _User, rankings: list[np.ndarray]) -> np.ndarray:
        count = min(int(user.lines["seen"][0]), len(self._items) // 2)
        ranks = 1 + np.concatenate([np.arange(len(rows)) for rows in rankings])
        order = np.argsort(ranks, kind="stable")
        rows, firsts = np.unique(np.concatenate(rankings)[order], return_index=True)
        exposure = _EXPOSURE * np.sqrt(count / SEEN[0] / ranks[order[firsts]])
        shown = user.rng.exponential(size=len(rows)) < exposure
        near = rows[shown][np.argsort(firsts[shown])][:count]
        anywhere = user.rng.choice(len(self._items), count, replace=False)
        rest = anywhere[~np.isin(anywhere, near)][: count - len(near)]
        return np.asarray(self._ids[user.rng.permutation(np.concatenate([near, rest]))])

    def _requests_of(self, user: _User, seen: np.ndarray) -> Iterator[Fields]:
        shared = user.history | cap("creator", MOST_OF_A_CREATOR)
        if len(seen) > MOST_LISTED:
            shared["exclude_bloom"] = base64.b64encode(bytes(SeenFilter.of(seen))).decode()
        else:
            shared["exclude_item_ids"] = seen.tolist()
        for kind in user.lines["kind"]:
            own, request = user.filter, {"count": KINDS[kind][0]}
            if kind == "fresh":
                own = replace(own, since=int(user.rng.uniform(*self._fresh_since)))
            if kind == "liked":
                watched = np.unique(user.history["item_ids"])
                request["like_item_ids"] = user.rng.permutation(watched)[:LIKED].tolist()
            yield request | {"filter": own.conditions()} | shared
