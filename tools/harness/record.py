"""Reads what `genpin load --record` wrote: a sample of whole exchanges, and an event for every request."""

import base64
import json
import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np

DEFAULT_COUNT = 200
_REQUEST_FIELDS = """item_ids weights count exclude_item_ids min_generation require_complete
    return_user_vector tag timeout_ms features model return_currency filter cap exclude_bloom min_position
    query_vectors min_per_vector routing_key routing_id like_item_ids return_item_vectors explain_item_id
    cluster_id sources boosts return_attributes"""
_CONDITION_FIELDS = """attribute any_of none_of min max any_of_ints none_of_ints allow_missing min_int max_int
    either"""
_RESPONSE_FIELDS = """generation item_ids scores partial missing_shards user_vector tag currency training_run
    model applied_fields position vector_index item_vectors explanation cluster_id source_index
    attributes timing"""
_UNSET: tuple[object, ...] = None, [], "", 0, "0"
_CONFIRMED_FIELDS = {
    "filter": 12,
    "query_vectors": 13,
    "cap": 16,
    "min_position": 17,
    "exclude_bloom": 19,
    "min_per_vector": 20,
    "like_item_ids": 14,
    "return_item_vectors": 21,
    "sources": 24,
    "boosts": 25,
    "return_attributes": 26,
}
_EXPLAIN_FIELD = 22  # which may be set to 0
_ROUTING_ID_FIELD = 27  # which may be "0"

EVENT = np.dtype(
    [
        ("sent_ns", "<i8"),
        ("received_ns", "<i8"),
        ("generation", "<u8"),
        ("code", "<u2"),
        ("items", "<u2"),
        ("missing", "<u2"),
        ("partial", "u1"),
        ("gateway", "u1"),
    ]
)
DETAILS = np.dtype([("request", "<i8"), ("position", "<u8")])


@cache
def _snake_case(name: str) -> str:
    return re.sub("[A-Z]", lambda letter: "_" + letter[0].lower(), name)


def _fields(message: dict[str, Any], known: str) -> dict[str, Any]:
    """Proto3 JSON allows both spellings of a field's name. A field without a rule must not pass unjudged."""
    fields = {_snake_case(name): value for name, value in message.items()}
    if unknown := fields.keys() - known.split():
        raise ValueError(f"the checker has no rule for {', '.join(sorted(unknown))}")
    return fields


def _ids(values: list[Any]) -> np.ndarray:
    return np.fromiter(map(int, values), np.int64, len(values))


def _bound(real: Any, whole: Any) -> float | None:
    if whole is not None:
        return int(whole)
    return None if real is None else 2**63 - 1 if float(real) == 2**63 else float(real)


@dataclass
class Condition:
    attribute: str
    any_of: list[str] | list[int]
    none_of: list[str] | list[int]
    min: float | None
    max: float | None
    allow_missing: bool
    either: list[list["Condition"]] = field(default_factory=list)

    @staticmethod
    def from_json(message: dict[str, Any]) -> "Condition":
        get = _fields(message, _CONDITION_FIELDS).get
        any_of, none_of = (
            get(name) or _ids(get(f"{name}_ints", [])).tolist() for name in ("any_of", "none_of")
        )
        low, high = (_bound(get(name), get(f"{name}_int")) for name in ("min", "max"))
        either = [
            list(map(Condition.from_json, _fields(one, "all").get("all", []))) for one in get("either", [])
        ]
        return Condition(
            get("attribute", ""), any_of, none_of, low, high, get("allow_missing", False), either
        )

    def attributes(self) -> set[str]:
        inner = [one.attributes() for branch in self.either for one in branch]
        return set().union(*inner) if inner else {self.attribute}


@dataclass
class Cap:
    attribute: str
    most: int


@dataclass
class Vector:
    values: np.ndarray
    training_run: str

    @staticmethod
    def from_json(message: dict[str, Any]) -> "Vector":
        fields = _fields(message, "values training_run")
        return Vector(np.array(fields["values"], np.float32), fields["training_run"])


@dataclass
class Boost:
    weight: float
    when: list[Condition]
    attribute: str
    origin: float
    half_life: float

    @staticmethod
    def from_json(message: dict[str, Any]) -> "Boost":
        get = _fields(message, "weight when attribute origin half_life").get
        weight, when = float(np.float32(get("weight", 0))), list(map(Condition.from_json, get("when", [])))
        return Boost(weight, when, get("attribute", ""), float(get("origin", 0)), float(get("half_life", 0)))


@dataclass
class Source:
    count: int
    filter: list[Condition]
    liked: np.ndarray
    boosts: list[Boost]

    @staticmethod
    def from_json(message: dict[str, Any]) -> "Source":
        get = _fields(message, "count filter like_item_ids boosts").get
        conditions = list(map(Condition.from_json, get("filter", [])))
        boosts = list(map(Boost.from_json, get("boosts", [])))
        return Source(int(get("count", 0)), conditions, _ids(get("like_item_ids", [])), boosts)


@dataclass
class Request:
    item_ids: np.ndarray
    weights: np.ndarray
    count: int
    excluded: np.ndarray
    min_generation: int
    min_position: int
    require_complete: bool
    return_user_vector: bool
    tag: int
    features: dict[str, Any]
    filter: list[Condition]
    cap: Cap | None
    exclude_bloom: bytes
    routing_key: bytes
    model: str  # or a route
    query_vectors: list[Vector]
    min_per_vector: int
    liked: np.ndarray
    return_item_vectors: bool
    explained: int | None
    to_confirm: set[int]  # the numbers of fields that an older gateway would pass over
    sources: list[Source]
    earlier: np.ndarray  # If this stands for one source, the items of those before it.
    boosts: list[Boost]
    return_attributes: list[str]

    def attributes(self) -> set[str]:
        """All that it names."""
        own: list[Request | Source] = [self, *self.sources]
        boosts = [boost for each in own for boost in each.boosts]
        filters = [each.filter for each in own] + [boost.when for boost in boosts]
        tested = [name for conditions in filters for one in conditions for name in one.attributes()]
        others = [*(boost.attribute for boost in boosts), self.cap.attribute if self.cap else ""]
        return {*tested, *others, *self.return_attributes} - {""}

    @staticmethod
    def from_json(message: dict[str, Any]) -> "Request":
        get = _fields(message, _REQUEST_FIELDS).get
        item_ids = _ids(get("item_ids", []))
        explained = get("explain_item_id")
        sources = list(map(Source.from_json, get("sources", [])))
        liked = [*get("like_item_ids", []), *(item for each in sources for item in each.liked)]
        return Request(
            item_ids=item_ids,
            weights=np.array(get("weights") or np.ones(len(item_ids)), np.float32),
            count=int(get("count", 0)) or DEFAULT_COUNT,
            excluded=_ids([*get("exclude_item_ids", []), *liked]),
            min_generation=int(get("min_generation", 0)),
            min_position=int(get("min_position", 0)),
            require_complete=get("require_complete", False),
            return_user_vector=get("return_user_vector", False),
            tag=int(get("tag", 0)),
            features=get("features", {}),
            filter=list(map(Condition.from_json, get("filter", []))),
            cap=Cap(cap["attribute"], int(cap["most"])) if (cap := get("cap")) else None,
            exclude_bloom=base64.urlsafe_b64decode(get("exclude_bloom", "") + "=="),
            query_vectors=list(map(Vector.from_json, get("query_vectors", []))),
            min_per_vector=int(get("min_per_vector", 0)),
            liked=_ids(get("like_item_ids", [])),
            return_item_vectors=get("return_item_vectors", False),
            model=get("model") or "default",
            routing_key=get("routing_id", "").encode() or base64.b64decode(get("routing_key", "")),
            sources=sources,
            earlier=_ids([]),
            boosts=list(map(Boost.from_json, get("boosts", []))),
            return_attributes=list(get("return_attributes", [])),
            explained=None if explained is None else int(explained),
            to_confirm={number for name, number in _CONFIRMED_FIELDS.items() if get(name) not in _UNSET}
            | ({_ROUTING_ID_FIELD} if get("routing_id") else set())
            | (set() if explained is None else {_EXPLAIN_FIELD}),
        )


@dataclass
class ReturnedColumn:
    name: str
    counts: np.ndarray  # of each item's members
    members: list[str | int | float]  # end to end

    @staticmethod
    def from_json(message: dict[str, Any]) -> "ReturnedColumn":
        cells = [
            [*cell.get("strings", ()), *map(int, cell.get("ints", ())), *map(float, cell.get("floats", ()))]
            for cell in message.get("values", [])
        ]
        counts = np.fromiter(map(len, cells), np.int32, len(cells))
        return ReturnedColumn(message["name"], counts, [member for cell in cells for member in cell])


@dataclass
class Response:
    generation: int
    item_ids: np.ndarray
    scores: np.ndarray
    partial: bool
    missing_shards: list[int]
    user_vector: np.ndarray
    tag: int
    training_run: str  # A gateway before 0.6 does not tell.
    applied_fields: set[int]
    position: int = 0
    explanation: dict[str, Any] | None = None
    model: str = "default"
    vector_index: list[int] = field(default_factory=list)
    item_vectors: np.ndarray = field(default_factory=lambda: np.zeros(0))
    source_index: list[int] = field(default_factory=list)
    attributes: list[ReturnedColumn] = field(default_factory=list)

    @staticmethod
    def from_json(message: dict[str, Any]) -> "Response":
        get = _fields(message, _RESPONSE_FIELDS).get
        return Response(
            generation=int(get("generation", 0)),
            item_ids=_ids(get("item_ids", [])),
            scores=np.array(get("scores", []), np.float32),
            partial=get("partial", False),
            missing_shards=get("missing_shards", []),
            user_vector=np.array(get("user_vector", []), np.float32),
            tag=int(get("tag", 0)),
            training_run=get("training_run", ""),
            applied_fields=set(get("applied_fields", [])),
            position=int(get("position", 0)),
            model=get("model") or "default",
            item_vectors=np.array(get("item_vectors", []), np.float32),
            explanation=get("explanation"),
            vector_index=get("vector_index", []),
            source_index=get("source_index", []),
            attributes=list(map(ReturnedColumn.from_json, get("attributes", []))),
        )


@dataclass
class Exchange:
    """An answered request. `line` is its place in the record, from 1."""

    line: int
    sent_ns: int
    received_ns: int
    request: Request
    response: Response


def read_exchanges(record: Path) -> Iterator[Exchange]:
    clusters = {""}  # A gateway before 0.6 names none.
    with record.open() as lines:
        for number, entry in enumerate(map(json.loads, lines), 1):
            if "response" in entry:
                clusters.add(_fields(entry["response"], _RESPONSE_FIELDS).get("cluster_id", ""))
                if len(clusters) > 2:
                    raise ValueError(f"line {number} is of a second cluster, and the checker judges one")
                messages = Request.from_json(entry["request"]), Response.from_json(entry["response"])
                yield Exchange(number, int(entry["sent_ns"]), int(entry["received_ns"]), *messages)


def read_events(record: Path) -> np.ndarray:
    return np.fromfile(f"{record}.events", EVENT)


def read_details(record: Path) -> np.ndarray:
    return np.fromfile(f"{record}.details", DETAILS)


def events_of(exchanges: list[Exchange]) -> np.ndarray:
    events = np.zeros(len(exchanges), EVENT)
    for event, exchange in zip(events, exchanges):
        event["sent_ns"], event["received_ns"] = exchange.sent_ns, exchange.received_ns
        event["generation"] = exchange.response.generation
        event["missing"], event["partial"] = len(exchange.response.missing_shards), exchange.response.partial
    return events


def complete(events: np.ndarray) -> np.ndarray:
    return np.asarray((events["code"] == 0) & (events["partial"] == 0))


def latency_ms(events: np.ndarray) -> np.ndarray:
    return np.asarray((events["received_ns"] - events["sent_ns"]) / 1e6)


def between(events: np.ndarray, from_ns: int, to_ns: int) -> np.ndarray:
    """The requests that were both sent and answered in this time."""
    return np.asarray(events[(events["sent_ns"] >= from_ns) & (events["received_ns"] <= to_ns)])
