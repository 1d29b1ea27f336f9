"""Errors to plant in single answers. Each spoils a right one, or is false if that one does not suit it."""

import functools
import math
from collections import Counter
from collections.abc import Callable, Iterable

import attributes
import numpy as np
import wire
from check_answers import check_answer, parse, queries_of
from check_items import LEAD, fenced
from check_refusals import check_refusal
from hashes import Array
from history import History
from trouble import Trouble


class Victim:
    """A complete answer of 200 items, to a request that leaves none out."""

    def __init__(self, history: History, trouble: Trouble, row: wire.Row) -> None:
        self.history, self.trouble, self.row = history, trouble, row
        self.request, self.response = parse(history, row)
        self.generation = history.generation(self.response.generation)
        self.values = history.values(fenced(row), row.received, self.response.position)
        searched = queries_of(history, row, self.request, self.response)
        assert searched
        self.queries = searched[0]
        self.places = self.generation.place[history.world.rows(self.response.item_ids)]
        self.groups = history.takedown_group[self.generation.rows]
        self.down, self.up = (
            one[self.groups] for one in history.taken_down(row.sent, row.received, fenced(row))
        )

    def findings(self) -> set[str]:
        if self.row.code:
            return set(dict(check_refusal(self.history, self.trouble, self.row, self.request)))
        return set(
            dict(check_answer(self.history, self.trouble, self.row, self.request, self.response, Counter()))
        )

    def ask(self, **fields: object) -> bool:
        """As if the request had had these, and the gateway had only claimed to obey them."""
        self.request.MergeFrom(extra := wire.Request(**fields))
        self.response.applied_fields.extend(
            field.number for field, _ in extra.ListFields() if field.number >= 12
        )
        return True

    def tell(self, **fields: object) -> bool:
        for name in fields:
            self.response.ClearField(name)
        self.response.MergeFrom(wire.Response(**fields))
        return True

    def refuse(self, code: int, reason: int = 0) -> bool:
        self.row = self.row._replace(code=code, reason=reason)
        return True

    def search(self, among: Array) -> bool:
        """Answers with the best of these items, truly scored. Tells whether over ten owed ones have gone."""
        generation, ids = self.generation, self.history.world.ids[self.generation.rows]
        covered = generation.owed_from <= self.response.position
        places = np.flatnonzero(among & covered)
        scores = (self.queries @ generation.vectors[places].T).max(axis=0)
        best = np.argsort(-scores)[:200]
        self.tell(item_ids=ids[places[best]].tolist(), scores=scores[best].tolist())
        return len(np.setdiff1d(self.places[(covered & self.up)[self.places]], places[best])) > 10

    def calm(self, seconds: float) -> bool:
        return not self.trouble.any_fault(self.row.sent - seconds, self.row.received + 1)


def _neighbouring_generation(v: Victim) -> bool:
    """The other run of a warm start, whose answers are much the same."""
    twin = f"run-{v.generation.run.number ^ 1}"
    numbers = [number for number, export in v.history.export_of.items() if export["run"] == twin]
    return bool(numbers and v.response.user_vector and _by_tower(v)) and v.tell(generation=numbers[0])


def _by_tower(v: Victim) -> bool:
    return (
        not (v.request.like_item_ids or v.request.query_vectors) and v.request.features["slot"].ints[0] == 0
    )


def _stale(v: Victim) -> bool:
    v.row = v.row._replace(sent=v.row.sent + 1e5, received=v.row.received + 1e5)
    return bool(v.response.generation < v.history.floor(v.response.model, math.inf))


def _canary_after_its_end(v: Victim) -> bool:
    served = {status["serving"] for status in v.history.events["status"]}
    return v.response.generation in v.history.canaries.keys() - served and _stale(v)


def _upload_of_another_run(v: Victim) -> bool:
    earlier = (addition for addition in v.history.events["add"] if addition["ended"] < v.row.sent)
    rows = [row for addition in earlier for row in addition["rows"][:1] if v.generation.place[row] < 0]
    return bool(rows) and v.tell(item_ids=[*v.response.item_ids[:-1], v.history.world.ids[rows[0]]])


def _one_lost_addition(v: Victim) -> bool:
    owed_from = v.generation.owed_from[head := v.places[:50]]
    lost = head[(owed_from > 0) & (owed_from <= v.response.position) & v.up[head]][:1]
    v.search(v.up & ~np.isin(np.arange(len(v.up)), lost))
    return bool(len(lost))


def _old_value(v: Victim) -> bool:
    """Filters by the ratings of 20 s ago."""
    v.ask(filter=[{"attribute": "age", "max": 6}])
    passes, rows = attributes.passing(v.request.filter[0]), v.generation.rows
    v.search(v.up & passes[v.history.values(v.row.sent - 20, v.row.sent - 20, 0)[0]["age"][rows]])
    shown = v.history.world.rows(v.response.item_ids)
    return not np.any([passes[values["age"][shown]] for values in v.values], axis=0).all()


def _cap_cut_short(v: Victim) -> bool:
    """Caps the best 200, and looks no further."""
    _, firsts = np.unique(v.values[0]["creator"][v.generation.rows[v.places]], return_index=True)
    return v.search(np.isin(np.arange(len(v.up)), v.places[firsts])) and v.ask(
        cap={"attribute": "creator", "most": 1}
    )


def _seen_item(v: Victim) -> bool:
    lists = [
        n for n in range(len(v.history.world.seen)) if v.history.seen(n)[v.generation.rows[v.places]].any()
    ]
    v.row = v.row._replace(seen=lists[0] if lists else None)
    return bool(lists)


def _starved_vector(v: Victim) -> bool:
    if len(v.queries) == 1 or v.request.like_item_ids or v.generation.run.shape == "copies":
        return False
    places, each = (
        np.flatnonzero(v.up & (v.generation.owed_from <= v.response.position)),
        200 // len(v.queries),
    )
    own_best = places[np.argsort(-v.generation.vectors[places] @ v.queries[1])[: each // 2]]
    return len(np.setdiff1d(own_best, v.places)) > 20 and v.ask(min_per_vector=each)


def _lose_a_shard(v: Victim, admit: bool) -> bool:
    shard = int(np.bincount(v.generation.shard[v.places]).argmax())
    lost = v.generation.export["shards"] > 2 and v.search(v.up & (v.generation.shard != shard))
    return lost and (not admit or v.tell(partial=True, missing_shards=[shard]))


def _needless_gap(v: Victim) -> bool:
    sent, trouble = v.row.sent, v.trouble
    return not (
        trouble.replicas_failed(sent - 30, sent + 2) or trouble.any_fault(sent - 3, sent + 2)
    ) and _lose_a_shard(v, True)


def _stranded(v: Victim, canary: bool) -> bool:
    number = v.request.min_generation = v.response.generation
    v.request.model, floor = v.response.model, v.history.floor(v.response.model, v.row.sent)
    suits = (
        number > floor and v.history.canary_seen(number, "open")[0] < v.row.sent
        if canary
        else number == floor
    )
    excused = canary and v.trouble.may_lack_canary(v.row.gateway, v.row.sent)
    return bool(suits) and not excused and v.refuse(wire.UNAVAILABLE, wire.Refusal.MIN_GENERATION)


def _explained(v: Victim, place: int, reason: str, **facts: object) -> bool:
    item = v.history.world.ids[v.generation.rows[place]]
    return v.ask(explain_item_id=item) and v.tell(explanation={"reason": reason, **facts})


def _worst_explained(v: Victim, reason: str) -> bool:
    places = np.flatnonzero(v.up & ~v.generation.added)
    scores = (v.queries @ v.generation.vectors[places].T).max(axis=0)
    return _by_tower(v) and len(places) > 1000 and _explained(v, places[scores.argmin()], reason)


def _current_through_a_takedown(v: Victim) -> bool:
    lasts = v.row.sent + 9
    return (
        bool(v.history.taken_down(lasts, lasts, lasts)[0][v.groups[v.places]].any())
        and v.tell(currency={"current_ms": 9000})
        and v.response.generation >= v.history.floor(v.response.model, lasts)
    )


def _nudged(values: Iterable[float], factor: float) -> list[float]:
    return [value * factor for value in values]


PLANTS: list[tuple[str, str, Callable[[Victim], object]]] = [
    ("user-vector", "the id of a neighbouring run", _neighbouring_generation),
    (
        "user-vector",
        "0.2% too long",
        lambda v: v.response.user_vector and v.tell(user_vector=_nudged(v.response.user_vector, 1.002)),
    ),
    ("scores", "5% too high", lambda v: v.tell(scores=_nudged(v.response.scores, 1.05))),
    (
        "scores",
        "worst first",
        lambda v: v.tell(scores=v.response.scores[::-1], item_ids=v.response.item_ids[::-1]),
    ),
    ("names", "another run", lambda v: v.tell(training_run="other")),
    ("cutover", "a retired generation", _stale),
    ("cutover", "a canary after its retreat", _canary_after_its_end),
    (
        "currency",
        "current for a day",
        lambda v: (
            v.response.generation < v.history.floor(v.response.model, math.inf)
            and v.tell(currency={"current_ms": 10**8})
        ),
    ),
    (
        "dead-stays-dead",
        "a refused generation",
        lambda v: v.tell(generation=min(v.history.dead, default=10**6)),
    ),
    ("currency", "current through a takedown", _current_through_a_takedown),
    *(
        ("explanations", f"{reason} for a low score", functools.partial(_worst_explained, reason=reason))
        for reason in wire.Explanation.Reason.keys()[1:]
        if reason != "OUTSCORED"
    ),
    ("explanations", "another shard", lambda v: _explained(v, v.places[0], "RETURNED", shard=99)),
    (
        "explanations",
        "another score",
        lambda v: _explained(v, v.places[0], "RETURNED", score=-v.response.scores[0]),
    ),
    ("names", "another cluster", lambda v: v.ask(cluster_id="earlier")),
    (
        "demands",
        "another cluster's position",
        lambda v: v.response.position and v.ask(min_position=1, cluster_id=wire.OTHER_CLUSTER),
    ),
    ("refusals", "an internal error", lambda v: v.row.via == "stream" and v.refuse(13)),
    ("own-items", "an upload of another run", _upload_of_another_run),
    ("additions", "one lost addition", _one_lost_addition),
    (
        "positions",
        "a position of the future",
        lambda v: v.history.position_before(v.row.received) < math.inf and v.tell(position=10**9),
    ),
    (
        "freshness",
        "a log that is not followed",
        lambda v: v.calm(9) and v.history.position_by(v.row.sent - 6) and v.tell(position=0),
    ),
    ("old-values", "a filter by old ratings", _old_value),
    ("filters", "an ignored list", lambda v: v.ask(filter=[{"attribute": "regions", "any_of": ["BR"]}])),
    (
        "filters",
        "items without a value",
        lambda v: v.ask(filter=[{"attribute": name, "min": -99} for name in ("age", "quality")]),
    ),
    ("caps", "an ignored cap", lambda v: v.ask(cap={"attribute": "category", "most": 2})),
    ("length", "a cap applied too late", _cap_cut_short),
    (
        "length",
        "one item too few",
        lambda v: v.tell(item_ids=v.response.item_ids[:-1], scores=v.response.scores[:-1]),
    ),
    (
        "length",
        "an item twice",
        lambda v: v.tell(item_ids=v.response.item_ids[:1] + v.response.item_ids[:-1]),
    ),
    ("seen-lists", "a seen item", _seen_item),
    ("exclusions", "an excluded item", lambda v: v.ask(exclude_item_ids=v.response.item_ids[5:6])),
    (
        "exclusions",
        "the liked item",
        lambda v: (
            v.request.like_item_ids and v.tell(item_ids=v.request.like_item_ids[:1] + v.response.item_ids[1:])
        ),
    ),
    ("takedowns", "items that are down", lambda v: v.down[~v.generation.added].any() and v.search(v.down)),
    (
        "recall",
        "restored items stay hidden",
        lambda v: (
            (v.up & (v.groups < len(v.history.takedowns)))[v.places].sum() > 20
            and v.search(v.groups == len(v.history.takedowns))
        ),
    ),
    ("recall", "a shard lost in silence", lambda v: _lose_a_shard(v, False) and v.up[v.places].all()),
    ("recall", "an ignored min_per_vector", _starved_vector),
    (
        "vector-index",
        "always the first",
        lambda v: (
            len(set(v.response.vector_index[:20])) > 1
            and v.tell(vector_index=v.response.vector_index[:1] * 200)
        ),
    ),
    (
        "item-vectors",
        "1% too long",
        lambda v: (
            v.ask(return_item_vectors=True)
            and v.tell(item_vectors=_nudged(v.generation.vectors[v.places].ravel(), 1.01))
        ),
    ),
    ("coverage", "a gap without the flag", lambda v: v.tell(missing_shards=[0])),
    (
        "coverage",
        "an item of a missing shard",
        lambda v: v.tell(partial=True, missing_shards=[int(v.generation.shard[v.places[0]])]),
    ),
    ("needless-gaps", "a gap without a fault", _needless_gap),
    ("demands", "under min_generation", lambda v: v.ask(min_generation=v.response.generation + 1)),
    ("demands", "under min_position", lambda v: v.ask(min_position=v.response.position + 1)),
    (
        "demands",
        "partial though forbidden",
        lambda v: v.ask(require_complete=True) and _lose_a_shard(v, True),
    ),
    ("echoes", "another tag", lambda v: v.tell(tag=1)),
    ("echoes", "no applied_fields", lambda v: v.response.applied_fields and v.tell(applied_fields=[])),
    ("arms", "another model", lambda v: v.response.model == "default" and v.ask(model="wide")),
    (
        "refusals",
        "vectors of another run",
        lambda v: _by_tower(v) and v.ask(query_vectors=[{"training_run": "other"}]),
    ),
    (
        "refusals",
        "a sound request is blamed",
        lambda v: _by_tower(v) and v.request.routing_key and v.refuse(wire.INVALID),
    ),
    (
        "refusals",
        "a known liked item is not found",
        lambda v: _by_tower(v) and v.ask(like_item_ids=[0]) and v.refuse(wire.NOT_FOUND),
    ),
    ("not-stranded", "by the floor's id", lambda v: _stranded(v, False)),
    ("not-stranded", "by a canary's id", lambda v: _stranded(v, True)),
    ("one-outcome", "no outcome", lambda v: v.refuse(wire.UNANSWERED)),
    (
        LEAD,
        "a refusal without a fault",
        lambda v: (
            v.calm(31) and not (v.request.timeout_ms or v.request.min_position) and v.refuse(wire.UNAVAILABLE)
        ),
    ),
]


def _is_plain(history: History, row: wire.Row) -> bool:
    request, response = parse(history, row)
    narrowed = request.filter or request.HasField("cap") or request.exclude_item_ids or request.exclude_bloom
    if row.code or narrowed or request.count or response.partial or len(set(response.scores)) < 200:
        return False
    return response.generation in history.export_of and not history.export_of[response.generation]["flags"]


def plant_in_answers(history: History, trouble: Trouble, rows: list[wire.Row]) -> dict[str, bool]:
    """Whether each error that found a victim among the rows was caught."""
    plain = [row for row in rows[::40] if _is_plain(history, row)]
    right = [
        row for row in plain if not any(check_answer(history, trouble, row, *parse(history, row), Counter()))
    ]
    caught = {}
    for promise, name, spoil in PLANTS:
        if victim := next(filter(spoil, (Victim(history, trouble, row) for row in right[::3])), None):
            caught[f"{promise}: {name}"] = promise in victim.findings()
    return caught
