"""Requests and answers as plain Python values."""

from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import MISSING, dataclass, field, fields
from numbers import Integral
from typing import Any

import grpc

from genpin._boosts import Boost, encode_boosts
from genpin._filters import Cap, Condition, Either, all_of, encode_bloom, encode_cap, encode_filter
from genpin._packed_ids import packed_ids, request_of
from genpin._returned_attributes import AttributeValue, decode_column
from genpin._seen import SeenFilter
from genpin._values import as_list, floats, in_order, int64s, lasting, plain_value
from genpin.v1 import candidates_pb2 as pb

Feature = int | float | str | Collection[int] | Collection[float] | Collection[str]


@dataclass(frozen=True)
class Vector:
    """A vector of your own. It means something only to the items of the training run whose model made it."""

    values: Collection[float] = field(repr=False)
    training_run: str

    def __post_init__(self) -> None:
        vars(self)["values"] = lasting(self.values, {})


@dataclass(frozen=True)
class Source:
    """Takes its best `count` items that no earlier source has, under a cap that counts theirs."""

    count: int
    filter: Collection[Condition | Either] = ()  # besides the request's
    like_item_ids: Collection[int] = field(default=(), repr=False)  # in place of the request's vectors
    boosts: Collection[Boost] = ()  # besides the request's

    def __post_init__(self) -> None:
        vars(self)["like_item_ids"] = lasting(self.like_item_ids, {})


class _UsualCount(int):
    """Tells a count that was left out from one that was given, which a request with sources may not have."""


@dataclass(frozen=True)
class Request:
    """One user's request. Lists, tuples and one-dimensional NumPy arrays all work."""

    item_ids: Collection[int] = ()  # the viewing history, oldest first
    weights: Collection[float] = ()  # empty means all 1
    count: int = _UsualCount(200)
    exclude_item_ids: Collection[int] = ()
    features: Mapping[str, Feature] = field(default_factory=dict)  # the tower's further inputs
    min_generation: int = 0  # refuse rather than answer from an older one
    require_complete: bool = False  # refuse rather than answer in part
    return_user_vector: bool = False
    model: str = ""
    filter: Collection[Condition | Either] = ()  # all must hold
    cap: Cap | None = None
    exclude_bloom: SeenFilter | bytes | None = None
    min_position: int = 0  # of the item log; wait for it, or else refuse
    query_vectors: Collection[Vector] = ()  # in place of the tower; those of the serving run are used
    min_per_vector: int = 0  # The answer has so many of each vector's own best items.
    like_item_ids: Collection[int] = ()  # in place of the tower: these items' own vectors
    return_item_vectors: bool = False
    explain_item_id: int | None = None
    routing_key: str | bytes = b""  # stands for the user
    cluster_id: str = ""  # whose numbers generation, min_generation and min_position are
    routing_id: str = ""  # the routing key as text, such as the user's id; not both
    sources: Collection[Source] = ()  # in place of `count`; they are filled in order
    boosts: Collection[Boost] = ()  # added to each item's inner product
    return_attributes: Collection[str] = ()  # their names
    generation: int = 0  # refuse rather than answer from any other
    return_timing: bool = False

    def __post_init__(self) -> None:
        own, copies = vars(self), dict[Any, list[Any]]()
        for name in "item_ids", "weights", "exclude_item_ids", "query_vectors", "like_item_ids", "sources":
            own[name] = lasting(own[name], copies)
        if isinstance(self.features, Mapping):
            features = {name: lasting(feature, copies) for name, feature in self.features.items()}
            own["features"] = features if copies else self.features

    def __repr__(self) -> str:
        # Requests end up in logs and tracebacks, where a viewing history must not.
        return f"Request(<{len(self.item_ids)} views>, count={self.count})"


@dataclass(frozen=True)
class Candidates:
    """An answer. Everything in it comes from `generation`."""

    generation: int
    item_ids: list[int]  # best first
    scores: list[float]
    partial: bool
    missing_shards: list[int]
    user_vector: list[float]  # empty unless asked for
    training_run: str = ""  # A gateway before 0.6 does not tell.
    position: int = 0  # Every covered shard had the item log up to here.
    vector_index: list[int] = field(default_factory=list)  # of several, which gave each item its score
    item_vectors: list[list[float]] = field(default_factory=list)  # empty unless asked for
    explanation: "Explanation | None" = None  # if asked for
    model: str = "default"  # whose generation it is, also if the request named a route
    cluster_id: str = ""  # Each cluster numbers its own generations and positions.
    source_index: list[int] = field(default_factory=list)  # with sources, which took each item
    # For each of `return_attributes`, each item's value. One without any has None, or an empty list.
    attributes: dict[str, list[AttributeValue]] = field(default_factory=dict)
    timing: "Timing | None" = None  # if asked for


@dataclass(frozen=True)
class Timing:
    """Where a request's time went, from its arrival at the gateway. All times are microseconds."""

    total_micros: int
    steps: dict[str, int]  # in the order of the request's path
    rounds: int
    slowest_replica: str
    slowest_replica_micros: int
    in_replica_micros: int
    gateway: str


@dataclass(frozen=True)
class Explanation:
    """Why an answer holds or lacks the request's `explain_item_id`."""

    reason: str  # such as "OUTSCORED"
    message: str
    failed_conditions: list[int]  # their places in `filter`
    rank: int  # by score among the eligible items, from 1; 0 if it is not one
    rank_is: str  # "COUNTED", "ABOUT" or "BEYOND"
    score: float | None
    vector_index: int | None
    shard: int | None
    source_index: int | None = None  # with sources, the one that all but `message` tell of
    boost: float | None = None  # with boosts, their part of `score`


class Refused(Exception):
    """No answer was given. `reason` names the request's own demand that was not met, if that is why."""

    def __init__(self, code: grpc.StatusCode, message: str, reason: str = "") -> None:
        super().__init__(code, message, reason)
        self.code, self.message, self.reason = code, message, reason

    def __str__(self) -> str:
        return f"{self.code.name}: {self.message}"


Outcome = Candidates | Refused


def _encode_feature(feature: Any) -> pb.Feature:
    plain = plain_value(feature)
    is_list = isinstance(plain, Iterable) and not isinstance(plain, str)
    if isinstance(feature, Mapping):
        raise TypeError
    values = list(map(plain_value, as_list(feature))) if is_list else [plain]
    if all(isinstance(value, Integral) for value in values):
        return pb.Feature(ints=list(map(int, values)))
    if all(isinstance(value, str) for value in values):
        return pb.Feature(strings=values)
    # Only the tower knows its precision. A gateway before 0.4 skips `doubles`, and would see no values.
    return pb.Feature(doubles=values, floats=values)


def _encode_features(features: Mapping[str, Feature] | None) -> dict[str, pb.Feature]:
    return {} if features is None else {name: _encode_feature(feature) for name, feature in features.items()}


def _encode_vectors(vectors: Collection[Vector] | None) -> list[pb.Vector]:
    return [
        pb.Vector(values=floats(each.values), training_run=each.training_run) for each in in_order(vectors)
    ]


def _encode_sources(sources: Collection[Source] | None) -> list[pb.Source]:
    return [
        pb.Source(
            count=plain_value(each.count),
            filter=encode_filter(each.filter),
            like_item_ids=int64s(in_order(each.like_item_ids)),
            boosts=encode_boosts(each.boosts),
        )
        for each in in_order(sources)
    ]


def _encode_names(names: Collection[str] | None) -> list[str]:
    return [names] if isinstance(names, str) else list(map(plain_value, all_of(names)))


_BAD_VALUE = (AttributeError, TypeError, ValueError, OverflowError)
_IDS = "a list of 64-bit integers, not bytes or text; floats lose ids above 2^53"
# For each field, its conversion and what it takes.
_FIELDS: dict[str, tuple[Callable[[Any], Any], str]] = {
    "item_ids": (packed_ids, _IDS),
    "weights": (floats, "a list of numbers, not bytes or text"),
    "count": (plain_value, "a whole number"),
    "exclude_item_ids": (packed_ids, _IDS),
    "features": (
        _encode_features,
        "a float, a signed 64-bit integer, a string or a flat list of such for each name",
    ),
    "min_generation": (plain_value, "a whole number"),
    "require_complete": (plain_value, "True or False"),
    "return_user_vector": (plain_value, "True or False"),
    "model": (plain_value, "a string"),
    "filter": (
        encode_filter,
        "a list of Conditions, whose lists hold strings or 64-bit integers, whose any_of is not empty, "
        "and whose min and max are datetimes with a zone, NumPy times, or numbers; "
        "an Either among them needs a list of such lists, and none may be empty",
    ),
    "min_position": (plain_value, "a whole number"),
    "cap": (encode_cap, "a Cap with a whole number"),
    "exclude_bloom": (encode_bloom, "a SeenFilter, or its bytes"),
    "query_vectors": (_encode_vectors, "a list of Vectors, each a flat list of numbers and a run's name"),
    "min_per_vector": (plain_value, "a whole number"),
    "like_item_ids": (lambda ids: int64s(in_order(ids)), _IDS),
    "return_item_vectors": (plain_value, "True or False"),
    "explain_item_id": (lambda item: int64s([item])[0], "a 64-bit integer"),
    "routing_key": (lambda key: key.encode() if isinstance(key, str) else key, "a string or bytes"),
    "cluster_id": (plain_value, "a string"),
    "routing_id": (plain_value, "a string"),
    "sources": (
        _encode_sources,
        "a list of Sources, each with a whole number, and a filter, like_item_ids and boosts as in a Request",
    ),
    "boosts": (
        encode_boosts,
        "a list of Boosts, whose weight is a number, whose when is as a filter, whose origin is a number or "
        "a datetime with a zone, and whose half_life is a number or a duration, and not 0",
    ),
    "return_attributes": (_encode_names, "a list of names"),
    "generation": (plain_value, "a whole number"),
    "return_timing": (plain_value, "True or False"),
}
_UNSET = {each.name: each.default for each in fields(Request) if not each.default}
# An older gateway would ignore these, and not say so.
_TO_CONFIRM = {
    pb.CandidatesRequest.DESCRIPTOR.fields_by_name[name].number
    for name in (
        "filter",
        "cap",
        "exclude_bloom",
        "min_position",
        "query_vectors",
        "min_per_vector",
        "like_item_ids",
        "return_item_vectors",
        "explain_item_id",
        "routing_id",
        "sources",
        "boosts",
        "return_attributes",
        "generation",
        "return_timing",
    )
}


def encode(request: Request) -> pb.CandidatesRequest:
    """Raises ValueError unless every value can be sent as it is."""
    values: dict[str, Any] = {}
    try:
        for name, (convert, _) in _FIELDS.items():
            if (value := getattr(request, name)) is not _UNSET.get(name, MISSING):
                values[name] = convert(value)
        if values.get("sources") and isinstance(request.count, _UsualCount):
            del values["count"]
        try:
            return request_of(values)
        except _BAD_VALUE:
            for name in values:  # to find which
                request_of({name: values[name]})
            raise
    except _BAD_VALUE:
        raise ValueError(f"{name} must be {_FIELDS[name][1]}") from None  # The cause would quote the value.


def ignored_field(request: pb.CandidatesRequest, response: pb.CandidatesResponse) -> Refused | None:
    for sent, _ in request.ListFields():
        if sent.number in _TO_CONFIRM and sent.number not in response.applied_fields:
            message = f"the gateway is too old to know `{sent.name}`, and ignored it; upgrade it"
            return Refused(grpc.StatusCode.UNIMPLEMENTED, message)
    return None


def _name_of(enum: Any, number: int) -> str:
    """A later release may have more."""
    return str(enum.Name(number) if number in enum.values() else number)


def _decode_explanation(it: pb.Explanation) -> Explanation:
    return Explanation(
        _name_of(it.Reason, it.reason),
        it.message,
        it.failed_conditions[:],
        it.rank,
        _name_of(it.Precision, it.rank_is),
        it.score if it.HasField("score") else None,
        it.vector_index if it.HasField("vector_index") else None,
        it.shard if it.HasField("shard") else None,
        it.source_index if it.HasField("source_index") else None,
        it.boost if it.HasField("boost") else None,
    )


def _decode_timing(it: pb.Timing) -> Timing:
    return Timing(
        it.total_micros,
        {step.name: step.micros for step in it.steps},
        it.rounds,
        it.slowest_replica,
        it.slowest_replica_micros,
        it.in_replica_micros,
        it.gateway,
    )


def _rows(values: list[float], count: int) -> list[list[float]]:
    dim = len(values) // count
    return [values[first : first + dim] for first in range(0, len(values), dim)]


def decode(response: pb.CandidatesResponse) -> Candidates:
    return Candidates(
        response.generation,
        response.item_ids[:],
        response.scores[:],
        response.partial,
        response.missing_shards[:],
        response.user_vector[:],
        response.training_run,
        response.position,
        response.vector_index[:],
        _rows(response.item_vectors[:], len(response.item_ids)) if response.item_vectors else [],
        _decode_explanation(response.explanation) if response.HasField("explanation") else None,
        response.model or "default",
        response.cluster_id,
        response.source_index[:],
        {column.name: decode_column(column) for column in response.attributes},
        _decode_timing(response.timing) if response.HasField("timing") else None,
    )


def decode_refusal(refusal: pb.Refusal) -> Refused:
    codes = (code for code in grpc.StatusCode if code.value[0] == refusal.code)
    reason = _name_of(pb.Refusal.Reason, refusal.reason)
    return Refused(next(codes, grpc.StatusCode.UNKNOWN), refusal.message, reason if refusal.reason else "")


def decode_error(error: grpc.RpcError) -> Refused:
    reasons = (str(value) for key, value in error.trailing_metadata() or () if key == "genpin-reason")
    return Refused(error.code(), error.details() or "", next(reasons, ""))
