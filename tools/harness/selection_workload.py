"""Requests of one kind, whose cost the benchmarks compare with a plain one's.

A kind is one of the feed's, or an extreme of one filter, cap or seen list on a plain request.
"""

import json
from collections.abc import Callable

import numpy as np
from pyarrow import parquet

from harness.attribute_workload import Fields, Filters, cap
from harness.feed import users
from harness.feed.workload import Feed
from harness.seen_workload import with_seen

SEEN = 20_000
PLAIN_COUNT = 200

_DRAWS: dict[str, Callable[[Filters], Fields]] = {
    "tags": lambda filters: filters.kinds["tags"](),
    "blocked": lambda filters: filters.kinds["blocked"](),
    "followed": lambda filters: filters.kinds["followed"](),
    "quarter": lambda filters: filters.at_random(0.24),
    "quarter_in_branches": lambda filters: filters.in_branches(0.24, 3),
    "tenth": lambda filters: filters.at_random(0.1),
    "hundredth": lambda filters: filters.at_random(0.01),
    "thousandth": lambda filters: filters.at_random(0.001),
    "tenth_by_topic": lambda filters: filters.by_topic(0.1),
    "hundredth_by_topic": lambda filters: filters.by_topic(0.01),
    "topic_cap": lambda _: cap("topic", 3),
    "language_cap": lambda _: cap("language", 3),
    "wide_language_cap": lambda _: cap("language", 40),
}
KINDS = [*users.KINDS, *_DRAWS, "seen", "seen_top"]


def count_of(kind: str) -> int:
    return users.KINDS[kind][0] if kind in users.KINDS else PLAIN_COUNT


def requests_of(kind: str, feed: Feed, most: int) -> list[Fields]:
    """Each is another user's. `kind` is one of KINDS, or "plain". Of the feed's kinds, it gives all."""
    export = feed.plain_exports[0]
    if kind in users.KINDS:
        lines = np.flatnonzero(feed.plan["kind"] == kind)
        firsts = set(lines[np.unique(feed.plan["user"][lines], return_index=True)[1]].tolist())
        with feed.requests.open() as file:
            return [json.loads(line) for number, line in enumerate(file) if number in firsts]
    if kind == "plain":
        return export.first_requests(most)
    if kind in {"seen", "seen_top"}:
        return list(with_seen(export, most, SEEN, feed.seed, evenly=kind == "seen"))
    filters = Filters(parquet.read_table(export.attributes, columns=["creator", "topic"]), feed.seed)
    return [user | _DRAWS[kind](filters) for user in export.first_requests(most)]
