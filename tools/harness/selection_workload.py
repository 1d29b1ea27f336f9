"""The kinds of filter, cap and seen list whose costs the benchmarks compare with a plain request's."""

from collections.abc import Callable

from pyarrow import parquet

from harness.attribute_workload import Fields, Filters, cap
from harness.export import Export
from harness.seen_workload import with_seen

SEEN = 20_000

_DRAWS: dict[str, Callable[[Filters], Fields]] = {
    "region": lambda filters: filters.kinds["region"](),
    "feed": lambda filters: filters.kinds["feed"](),
    "tags": lambda filters: filters.kinds["tags"](),
    "blocked": lambda filters: filters.kinds["blocked"](),
    "followed": lambda filters: filters.kinds["followed"](),
    "tenth": lambda filters: filters.at_random(0.1),
    "hundredth": lambda filters: filters.at_random(0.01),
    "thousandth": lambda filters: filters.at_random(0.001),
    "tenth_by_topic": lambda filters: filters.by_topic(0.1),
    "hundredth_by_topic": lambda filters: filters.by_topic(0.01),
    "cap": lambda _: cap("creator", 3),
    "topic_cap": lambda _: cap("topic", 3),
    "language_cap": lambda _: cap("language", 3),
    "wide_language_cap": lambda _: cap("language", 40),
}
KINDS = [*_DRAWS, "seen", "seen_top"]


def requests_of(kind: str, export: Export, users: int, seed: int) -> list[Fields]:
    """The export's first requests. `kind` is one of KINDS, or "plain"."""
    if kind == "plain":
        return export.first_requests(users)
    if kind in {"seen", "seen_top"}:
        return list(with_seen(export, users, SEEN, seed, evenly=kind == "seen"))
    filters = Filters(parquet.read_table(export.attributes), seed)
    return [user | _DRAWS[kind](filters) for user in export.first_requests(users)]
