"""The public messages, compiled from proto/ as any client's are, and the rows that the recorder writes."""

import pickle
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from google.protobuf import descriptor_pb2, message_factory

ROOT = Path(__file__).resolve().parents[2]
Message = Any

_FILES = ["genpin/v1/candidates.proto", "genpin/v1/items.proto"]
_COMPILED = subprocess.check_output(["protoc", "-I", ROOT / "proto", "-o/dev/stdout", *_FILES])
_TYPES = message_factory.GetMessages(descriptor_pb2.FileDescriptorSet.FromString(_COMPILED).file)
Request, Response = _TYPES["genpin.v1.CandidatesRequest"], _TYPES["genpin.v1.CandidatesResponse"]
Requests, Responses = _TYPES["genpin.v1.RequestBatch"], _TYPES["genpin.v1.ResponseBatch"]
Refusal, LogState = _TYPES["genpin.v1.Refusal"], _TYPES["genpin.v1.ItemLogState"]
Explanation = _TYPES["genpin.v1.Explanation"]
AddItems, SetAttributes = _TYPES["genpin.v1.AddItemsRequest"], _TYPES["genpin.v1.SetAttributesRequest"]
TakeDown, TakenDown = _TYPES["genpin.v1.TakeDownRequest"], _TYPES["genpin.v1.TakeDownResponse"]

OTHER_CLUSTER = "0123456789abcdef"
INVALID, DEADLINE, NOT_FOUND, EXHAUSTED, PRECONDITION, UNAVAILABLE = 3, 4, 5, 8, 9, 14
HTTP = {INVALID: 400, PRECONDITION: 400, NOT_FOUND: 404, EXHAUSTED: 429, UNAVAILABLE: 503, DEADLINE: 504}
# Outcomes that gRPC has no code for.
DISCONNECTED, UNANSWERED, UNASKED, MALFORMED = 100, 101, 102, 103


class Row(NamedTuple):
    """One request and its outcome. Times are of the monotonic clock, as those of events are."""

    sent: float
    received: float
    gateway: str
    via: str
    kind: str  # what the request is meant to be
    seen: int | None  # the seen list that was its `exclude_bloom`, whose bytes are left out to save room
    request: bytes
    response: bytes = b""
    code: int = 0
    reason: int = 0
    text: str = ""


def read(path: Path) -> Iterator[Row]:
    with path.open("rb") as file:
        while file.peek(1):
            yield Row(*pickle.load(file))
