"""More errors for single answers, by the rule of plant_answers.py: in pages, timing and ways to publish."""

from collections.abc import Callable
from typing import Any

import attributes
import numpy as np
import wire
from check_answers import parse
from hashes import Array
from history import History
from plant_answers import Plant, Victim
from world import BY_SERVICE

_ALL_AGES = [{"attribute": "age", "max": 0}, {"attribute": "age", "min": 6, "allow_missing": True}]


def _rows(v: Victim) -> Array:
    return np.asarray(v.generation.rows[v.places])


def _values_before(v: Victim) -> attributes.Columns:
    return v.history.values(v.row.sent - 20, v.row.sent - 20, 0)[0]


def _unchanging(v: Victim) -> Array:
    """By place."""
    return ~np.isin(v.generation.rows, np.concatenate(v.history.world.change_groups))


def _owed(v: Victim) -> Array:
    return np.asarray(v.up & (v.generation.owed_from <= v.response.position))


def _either(conditions: list[dict[str, Any]]) -> list[dict[str, Any]]:
    return [{"either": [{"all": [condition]} for condition in conditions]}]


def _either_ignored(v: Victim) -> bool:
    ages = v.values[0]["age"][_rows(v)][_unchanging(v)[v.places]]
    ends = [{"attribute": "age", "max": 0}, {"attribute": "age", "min": 18}]
    return bool((ages == 2).any()) and v.ask(filter=_either(ends))


def _only_the_first_branch(v: Victim) -> bool:
    first = v.values[0]["age"][v.generation.rows] == 0
    return v.search(v.up & first) and v.ask(filter=_either(_ALL_AGES))


def _source_ignores_its_filter(v: Victim) -> bool:
    ages = v.values[0]["age"][_rows(v)][_unchanging(v)[v.places]]
    return bool((ages > 0).any()) and _as_sources(v, [{"count": 200, "filter": _ALL_AGES[:1]}])


def _cap_for_each_source(v: Victim) -> bool:
    kinds = v.values[0]["category"][_rows(v)]
    counted = _unchanging(v)[v.places] & (kinds != attributes.MISSING)
    most = max(np.bincount(half + 1)[1:].max(initial=1) for half in np.split(kinds, 2))
    return (
        np.bincount(kinds[counted]).max(initial=0) > most
        and v.ask(cap={"attribute": "category", "most": most})
        and _as_sources(v, [{"count": 100}] * 2)
    )


def _as_sources(v: Victim, sources: list[dict[str, Any]]) -> bool:
    return (
        not (v.request.return_item_vectors or v.request.HasField("explain_item_id"))
        and v.ask(sources=sources)
        and v.tell(source_index=[n for n, source in enumerate(sources) for _ in range(source["count"])])
    )


def _amounts(boost: dict[str, Any], states: list[attributes.Columns], rows: Array) -> Array:
    return attributes.amounts_of(wire.Request(boosts=[boost]).boosts[0], states, rows)


def _boosted(v: Victim, boost: dict[str, Any], amounts: Array) -> bool:
    """Adds those amounts to the answer's own items, and sorts them again."""
    order = np.argsort(-(scores := v.scores + amounts))
    ids = np.array(v.response.item_ids[:])[order]
    return v.ask(boosts=[boost]) and v.tell(item_ids=ids.tolist(), scores=scores[order].tolist())


def _boost_after_the_search(v: Victim) -> bool:
    boost = {"weight": v.scores[0] - v.scores[-1], "attribute": "quality"}
    amounts = _amounts(boost, v.values[:1], v.generation.rows)[0]
    sums = (v.queries @ v.generation.vectors.T).max(axis=0) + amounts
    bar = np.sort(sums[v.places])[50] + 1e-3 * np.abs(sums[v.places]).max()
    better = np.setdiff1d(np.flatnonzero((sums > bar) & _owed(v) & _unchanging(v)), v.places)
    return len(better) > 20 + len(v.request.like_item_ids) and _boosted(v, boost, amounts[v.places])


def _misboosted(asked: dict[str, Any], given: dict[str, Any], old: bool = False) -> Callable[[Victim], bool]:
    def spoil(v: Victim) -> bool:
        weight = {"weight": np.abs(v.scores).max()}
        wrong = _amounts(asked | given | weight, [_values_before(v)] if old else v.values, _rows(v))[0]
        errors = np.abs(_amounts(asked | weight, v.values, _rows(v)) - wrong).min(axis=0)
        clear = v.beyond_rounding(errors) & (errors > 0.01 * weight["weight"])
        return bool(clear.any()) and _boosted(v, asked | weight, wrong)

    return spoil


def _returned(v: Victim, name: str, codes: Array) -> bool:
    return v.ask(return_attributes=[name]) and v.tell(attributes=attributes.as_messages({name: codes}))


def _old_values_returned(v: Victim) -> bool:
    old = _values_before(v)["quality"][_rows(v)]
    gone = np.all([old != state["quality"][_rows(v)] for state in v.values], axis=0)
    return bool(gone.any()) and _returned(v, "quality", old)


def _list_without_its_mark(v: Victim) -> bool:
    codes = v.values[0]["tags"][_rows(v)]
    return bool((codes != attributes.MISSING).any()) and _returned(v, "tags", codes)


def _refused_by_its_own_generation(v: Victim) -> bool:
    v.request.model, span = v.response.model, (v.row.sent, v.row.received)
    return (
        v.history.possible({v.response.model}, *span) == [v.response.generation]
        and not (v.request.query_vectors or v.request.cluster_id)
        and v.ask(generation=v.response.generation)
        and v.refuse(wire.PRECONDITION)
    )


def _timed(v: Victim, total: int = 100, merge: int = 0, gateway: str = "") -> bool:
    steps = [{"name": "replica", "micros": total}, {"name": "merge", "micros": merge}]
    who = {"gateway": gateway or v.row.gateway, "slowest_replica": "r0", "rounds": 1}
    return v.ask(return_timing=True) and v.tell(timing={"total_micros": total, "steps": steps, **who})


def _down_by_the_service(v: Victim) -> bool:
    down = v.down & np.isin(v.groups, BY_SERVICE)
    return bool(down[~v.generation.added].any()) and v.search(down)


def _version_without_its_items(v: Victim) -> bool:
    """While the call is still under way, so that only the version forbids them."""
    groups = v.history.listed(10**9, v.row.received)
    held = set(v.groups[v.places].tolist()) & set(groups)
    return bool(held) and v.tell(currency={"takedown_version": 10**9})


def _position_file_ignored(v: Victim) -> bool:
    """An upload returns that the export has dropped on purpose."""
    export = v.generation.export
    earlier = (e for e in v.history.events["add"] if e.get("position", np.inf) <= export["position"])
    rows = [row for e in earlier if e["run"] == export["run"] for row in e["rows"]]
    dropped = [row for row in rows if v.generation.place[row] < 0]
    return (
        "EXPORT_DIR" in export["traits"]
        and bool(dropped)
        and v.tell(item_ids=[*v.response.item_ids[:-1], v.history.world.ids[dropped[0]]])
    )


def _attributes_file_ignored(v: Victim) -> bool:
    """Only added items then have values."""
    return (
        "EXPORT_DIR" in v.generation.export["traits"]
        and v.search(v.up & v.generation.added)
        and v.ask(filter=[{"attribute": "batch", "min": 0}])
    )


def _changed_item_stays_in_its_part(v: Victim) -> bool:
    """A filter for its new value and its batch finds all but that item."""
    name, rows = v.generation.export["parted_by"], v.generation.rows
    if not name:
        return False
    codes, batches = np.array([state[name][rows] for state in v.values]), v.values[0]["batch"][rows]
    moved = (codes == codes[0]).all(axis=0) & (codes[0] != v.history.world.first_values[name][rows])
    for place in np.flatnonzero(moved & (codes[0] != attributes.MISSING) & _owed(v))[:1]:
        v.search(v.up & (batches == batches[place]) & (codes[0] == codes[0, place]) & ~moved)
        listed = np.ravel(attributes.values(name, codes[:1, place])).tolist()
        value = {"any_of_ints" if name == "age" else "any_of": listed}
        batch = {"attribute": "batch", "any_of_ints": [batches[place]]}
        return not v.request.like_item_ids and v.ask(filter=[batch, {"attribute": name, **value}])
    return False


_FRESH = {"attribute": "uploaded", "origin": attributes.SCALARS["uploaded"][-1], "half_life": 10**6}
PLANTS: list[Plant] = [
    ("filters", "an ignored either", _either_ignored),
    ("recall", "only the first branch of an either", _only_the_first_branch),
    ("filters", "a source ignores its own", _source_ignores_its_filter),
    ("caps", "each source counts by itself", _cap_for_each_source),
    ("recall", "a boost is added after the search", _boost_after_the_search),
    ("scores", "a half-life that is 10% too long", _misboosted(_FRESH, {"half_life": 1.1 * 10**6})),
    ("scores", "a boost ignores its conditions", _misboosted({"when": _ALL_AGES[:1]}, {"when": []})),
    ("scores", "a boost by old values", _misboosted({"attribute": "quality"}, {}, old=True)),
    ("values", "old ones", _old_values_returned),
    ("values", "a list without its mark", _list_without_its_mark),
    ("values", "none", lambda v: v.ask(return_attributes=["age"])),
    ("demands", "another generation", lambda v: v.ask(generation=v.response.generation + 1)),
    (
        "demands",
        "another cluster's generation",
        lambda v: v.ask(generation=v.response.generation, cluster_id=wire.OTHER_CLUSTER),
    ),
    ("refusals", "the only generation is refused", _refused_by_its_own_generation),
    ("timing", "none", lambda v: not v.request.return_timing and v.ask(return_timing=True)),
    ("timing", "steps that do not add up", lambda v: _timed(v, merge=10)),
    ("timing", "longer than the client waited", lambda v: _timed(v, total=10**9)),
    ("timing", "of another gateway", lambda v: _timed(v, gateway="g9")),
    ("takedowns", "items that the service took down", _down_by_the_service),
    ("takedowns", "a version without its items", _version_without_its_items),
    ("own-items", "an export's position.txt is ignored", _position_file_ignored),
    ("recall", "an export's attributes.parquet is ignored", _attributes_file_ignored),
    ("length", "a changed item is lost in its part", _changed_item_stays_in_its_part),
]


def is_a_feeds(history: History, row: wire.Row) -> bool:
    """And one list of 1,000 items, which is judged for recall."""
    request, response = parse(history, row)
    export = history.export_of.get(response.generation)
    whole = row.kind == "feed" and len(response.item_ids) == request.count == 1000
    return whole and export is not None and "--mean-recall=0.9" not in export["flags"]


def _lacks_six_percent(v: Victim) -> bool:
    """Nothing is owed of a creator whom a changing item of the answer may have."""
    creators, steady = np.array([state["creator"][_rows(v)] for state in v.values]), _unchanging(v)[v.places]
    unsettled = creators[:, (creators != creators[0]).any(axis=0)]
    lost = np.flatnonzero(steady & _owed(v)[v.places] & ~np.isin(creators[0], unsettled))[:60]
    lists = {name: np.delete(getattr(v.response, name)[:], lost).tolist() for name in ("item_ids", "scores")}
    return len(lost) == 60 and v.tell(**lists)


def _fourth_of_a_creator(v: Victim) -> bool:
    creators = v.values[0]["creator"][v.generation.rows]
    usable = _unchanging(v) & ~v.generation.added & (creators != attributes.MISSING)
    counts = np.bincount(creators[v.places[:-1]][usable[v.places[:-1]]], minlength=1)
    others = np.setdiff1d(np.flatnonzero(usable & (creators == counts.argmax())), v.places)
    ids = v.history.world.ids[v.generation.rows[others[:1]]].tolist()
    return counts.max() == 3 and bool(ids) and v.tell(item_ids=v.response.item_ids[:-1] + ids)


IN_A_FEED: list[Plant] = [
    ("recall", "a feed's answer has 94%", _lacks_six_percent),
    ("caps", "a feed's answer has four of a creator", _fourth_of_a_creator),
]
