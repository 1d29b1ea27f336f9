"""Measures the feed workload against its definition. It reads the files as the checker does."""

import itertools
import json
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from pyarrow import parquet

from harness import bloom
from harness.attributes import Attributes
from harness.export import Export
from harness.feed.schedule import Change, TakeDown, Upload, calls
from harness.feed.workload import Feed
from harness.record import Cap, Condition, Request
from harness.reference import Tower

_SAMPLED_ITEMS = 50_000
_RANKED_USERS = 200  # whose best items are found
_PIECE = 65_536
_DEPTH = 10_000  # items that are kept for each of them, before the filter
_AS_EXPORTED = range(1)


@dataclass
class Share:
    name: str
    defined: str
    measured: float
    least: float
    most: float
    form: str = ".1%"

    @property
    def holds(self) -> bool:
        return self.least <= self.measured <= self.most

    def __str__(self) -> str:
        return (
            f"| {self.name} | {self.defined} | {self.measured:{self.form}} | {'' if self.holds else 'OFF'} |"
        )


def _near(name: str, value: float, measured: Any, form: str = ".1%", tolerance: float = 0.1) -> Share:
    return Share(
        name, f"{value:{form}}", float(measured), value * (1 - tolerance), value * (1 + tolerance), form
    )


def measure_shares(feed: Feed) -> list[Share]:
    with feed.requests.open() as lines:
        requests = [Request.from_json(json.loads(line)) for line in lines]
    export = feed.exports[0]
    ids = np.load(export.ids)

    def rows_of(sought: np.ndarray) -> np.ndarray:
        return np.asarray(np.searchsorted(ids, sought))

    attributes = Attributes(len(ids), [(export.attributes, rows_of)], [], rows_of)
    return [
        *_requests(requests),
        *_filters(requests, attributes, export),
        *_seen(requests, attributes, feed.exports),
        *_writes(feed),
    ]


def _requests(requests: list[Request]) -> Iterator[Share]:
    kinds = Counter((request.count, len(request.liked)) for request in requests)
    yield _near("Requests for 1,000", 0.8, kinds[1000, 0] / len(requests), tolerance=0.01)
    yield _near("For 200 of the newest", 0.15, kinds[200, 0] / len(requests), tolerance=0.01)
    yield _near("For 400 like four liked ones", 0.05, kinds[400, 4] / len(requests), tolerance=0.01)
    views = np.array([len(request.item_ids) for request in requests])
    yield _near("Views, median", 250, np.median(views), ",.0f")
    yield _near("Views, most", 1023, views.max(), ",.0f", tolerance=0)
    yield Share("Requests of new users", "Some", float(np.mean(views == 0)), 0.01, 0.05)
    users = Counter(request.item_ids.tobytes() for request in requests if len(request.item_ids))
    busiest = sum(count for _, count in users.most_common(10)) / len(requests)
    yield Share("Requests of the ten busiest users", "A few are very busy", busiest, 0.04, 0.06)
    capped = [request.cap == Cap("creator", 3) for request in requests]
    yield _near("Requests capped at three for a creator", 1, np.mean(capped), tolerance=0)


def _passing(attributes: Attributes, conditions: list[Condition], rows: np.ndarray) -> np.ndarray:
    for condition in conditions:
        rows = rows[attributes[condition.attribute].passes(condition, rows, _AS_EXPORTED)[0]]
    return rows


def _filters(requests: list[Request], attributes: Attributes, export: Export) -> Iterator[Share]:
    creators = parquet.read_table(export.attributes, columns=["creator"])["creator"].to_numpy()
    sample = np.random.default_rng(0).permutation(len(creators))[:_SAMPLED_ITEMS]
    some = requests[:: max(1, len(requests) // 1000)]
    passed = [
        len(_passing(attributes, each.filter, sample)) / len(sample) for each in some if each.count != 200
    ]
    yield _near("The catalog that a filter passes, median", 0.25, np.median(passed))
    bounds = (
        [one for one in each.filter if one.attribute == "uploaded"] for each in some if each.count == 200
    )
    newest = [len(_passing(attributes, own, sample)) / len(sample) for own in bounds]
    yield _near("The catalog that counts as newest, least", 0.01, min(newest), tolerance=0.2)
    yield _near("The same, most", 0.02, max(newest), tolerance=0.2)
    names = {"language", "withheld_in", "age_rating", "uploaded", "creator"}
    whole = np.mean([{each.attribute for each in request.filter} == names for request in requests])
    yield Share("Filters with all five attributes", "All but new users'", float(whole), 0.95, 1)
    distinct = len({repr(request.filter) for request in requests}) / len(requests)
    yield Share("Filters that differ", "Most", distinct, 0.9, 1)
    videos = np.unique(creators, return_counts=True)[1]
    top = np.sort(videos)[-len(videos) // 100 :].sum() / len(creators)
    yield Share("Videos of the top 1% of creators", "A few have many", top, 0.05, 0.4)


def _seen_count(request: Request) -> float:
    """A Bloom filter's is estimated from the bits that are set."""
    if not request.exclude_bloom:
        return len(request.excluded) - len(request.liked)
    bits = np.unpackbits(np.frombuffer(request.exclude_bloom, np.uint8))
    return float(-len(bits) / 8 * np.log(1 - bits.mean()))


def _seen(requests: list[Request], attributes: Attributes, exports: list[Export]) -> Iterator[Share]:
    counts = np.array(list(map(_seen_count, requests)))
    yield _near("Seen, median", 750, np.median(counts), ",.0f")
    yield _near("Users who have seen over 50,000", 0.01, np.mean(counts > 50_000), ".2%", tolerance=0.3)
    as_bloom = np.array([bool(request.exclude_bloom) for request in requests])
    yield _near(
        "Lists of over 11,000 that are Bloom filters", 1, as_bloom[counts > 11_000].mean(), tolerance=0
    )
    main = [number for number in np.argsort(counts) if requests[number].count == 1000]
    ranked = [requests[main[int(place)]] for place in np.linspace(0, len(main) - 1, _RANKED_USERS)]
    for number, export in enumerate(exports, 1):
        ids, covered, passed = np.load(export.ids), [], []
        for request, rows in zip(ranked, _best_rows(export, ranked)):
            passed.append(len(_passing(attributes, request.filter, rows[:1000])) / 1000)
            best = ids[_passing(attributes, request.filter, rows)[:200]]
            seen = (
                bloom.may_hold(request.exclude_bloom, best)
                if request.exclude_bloom
                else np.isin(best, request.excluded)
            )
            covered.append(np.count_nonzero(seen) / max(1, len(best)))
        yield _near(
            f"Seen of the best 200 in generation {number}, median", 0.6, np.median(covered), tolerance=0.07
        )
    name = "Its user's best 1,000 that a filter passes, median"
    yield Share(name, "More, since it follows topics", float(np.median(passed)), 0.3, 0.7)


def _best_rows(export: Export, requests: list[Request]) -> np.ndarray:
    tower, vectors = Tower(export.tower), np.load(export.vectors, mmap_mode="r")
    users = np.stack([tower.embed(request) for request in requests])
    rows, scores = np.zeros((len(users), 0), np.int64), np.zeros((len(users), 0), np.float32)
    for first in range(0, len(vectors), _PIECE):
        more = users @ vectors[first : first + _PIECE].astype(np.float32).T
        rows = np.hstack([rows, np.broadcast_to(first + np.arange(more.shape[1]), more.shape)])
        scores = np.hstack([scores, more])
        kept = np.argpartition(-scores, _DEPTH)[:, :_DEPTH]
        rows, scores = np.take_along_axis(rows, kept, 1), np.take_along_axis(scores, kept, 1)
    return np.take_along_axis(rows, np.argsort(-scores), 1)


def _writes(feed: Feed) -> Iterator[Share]:
    minute = list(itertools.takewhile(lambda call: call.at <= 60, calls(feed, feed.uploads(61).times)))
    by_second = np.diff([call.last_id for call in minute if isinstance(call, Upload) and call.at % 1 == 0])
    usual = max(5, 100 * feed.items / 40e6)
    yield _near("Uploads a second", usual, np.median(by_second), ",.0f", tolerance=0.01)
    yield _near("Seconds of a minute with ten times as many", 10, np.sum(by_second > 9 * usual), ".0f", 0)
    for name, kind, rate in ("Changed attributes", Change, 300), ("Takedowns", TakeDown, 5):
        count = sum(
            len(call.ids) for call in minute if isinstance(call, Change | TakeDown) and type(call) is kind
        )
        yield _near(f"{name} a second", rate, count / 60, ",.0f", tolerance=0.01)
