"""Requests and answers as plain Python values."""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from numbers import Integral
from typing import Any

import grpc

from genpin.v1 import candidates_pb2 as pb

Feature = int | float | str | Collection[int] | Collection[float] | Collection[str]


@dataclass(frozen=True)
class Request:
    """One user's request. Lists, tuples and one-dimensional NumPy arrays all work."""

    item_ids: Collection[int]  # the viewing history, oldest first
    weights: Collection[float] = ()  # empty means all 1
    count: int = 200
    exclude_item_ids: Collection[int] = ()
    features: Mapping[str, Feature] = field(default_factory=dict)  # the tower's further inputs
    min_generation: int = 0  # refuse rather than answer from an older one
    require_complete: bool = False  # refuse rather than answer in part
    return_user_vector: bool = False
    model: str = ""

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


class Refused(Exception):
    """No answer was given. `reason` names the request's own demand that was not met, if that is why."""

    def __init__(self, code: grpc.StatusCode, message: str, reason: str = "") -> None:
        super().__init__(code, message, reason)
        self.code, self.message, self.reason = code, message, reason

    def __str__(self) -> str:
        return f"{self.code.name}: {self.message}"


Outcome = Candidates | Refused


def _encode_feature(feature: Feature) -> pb.Feature:
    values: list[Any] = (
        list(feature) if isinstance(feature, Iterable) and not isinstance(feature, str) else [feature]
    )
    if all(isinstance(value, Integral) for value in values):
        return pb.Feature(ints=map(int, values))
    if all(isinstance(value, str) for value in values):
        return pb.Feature(strings=values)
    # Only the tower knows its precision. A gateway before 0.4 skips `doubles`, and would see no values.
    return pb.Feature(doubles=values, floats=values)


def encode(request: Request) -> pb.CandidatesRequest:
    return pb.CandidatesRequest(
        item_ids=request.item_ids,
        weights=request.weights,
        count=request.count,
        exclude_item_ids=request.exclude_item_ids,
        features={name: _encode_feature(feature) for name, feature in request.features.items()},
        min_generation=request.min_generation,
        require_complete=request.require_complete,
        return_user_vector=request.return_user_vector,
        model=request.model,
    )


def decode(response: pb.CandidatesResponse) -> Candidates:
    return Candidates(
        response.generation,
        response.item_ids[:],
        response.scores[:],
        response.partial,
        response.missing_shards[:],
        response.user_vector[:],
    )


def decode_refusal(refusal: pb.Refusal) -> Refused:
    codes = (code for code in grpc.StatusCode if code.value[0] == refusal.code)
    known = refusal.reason in pb.Refusal.Reason.values()
    reason = pb.Refusal.Reason.Name(refusal.reason) if known else str(refusal.reason)
    return Refused(next(codes, grpc.StatusCode.UNKNOWN), refusal.message, reason if refusal.reason else "")


def decode_error(error: grpc.RpcError) -> Refused:
    reasons = (str(value) for key, value in error.trailing_metadata() or () if key == "genpin-reason")
    return Refused(error.code(), error.details() or "", next(reasons, ""))
