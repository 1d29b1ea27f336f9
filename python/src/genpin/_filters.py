"""What a request asks of its items besides their scores."""

import math
from collections.abc import Collection, Iterator
from dataclasses import KW_ONLY, dataclass
from datetime import date, datetime
from typing import Any

from genpin._seen import SeenFilter
from genpin._values import as_list, attribute_value, int64s, plain_value
from genpin.v1 import candidates_pb2 as pb

Values = str | int | Collection[str] | Collection[int]


@dataclass(frozen=True)
class Condition:
    """All of its tests must hold. An item without a value fails, unless `allow_missing`."""

    attribute: str
    _: KW_ONLY
    any_of: Values | None = None
    none_of: Values | None = None
    min: float | datetime | None = None  # inclusive
    max: float | datetime | None = None
    allow_missing: bool = False

    def __repr__(self) -> str:
        return f"Condition({self.attribute!r}, ...)"  # Whom a user follows or blocks must not reach a log.


@dataclass(frozen=True)
class Either:
    """Holds if all conditions of one branch do. It can stand wherever a Condition can, up to four deep."""

    branches: Collection[Collection["Condition | Either"]]


@dataclass(frozen=True)
class Cap:
    """An answer holds up to `most` items with one value of the attribute."""

    attribute: str
    most: int


def all_of(values: Any) -> list[Any]:
    if isinstance(values, Iterator):
        raise TypeError  # The request would go unfiltered the second time that it is sent.
    return as_list(values)


def _listed(name: str, values: Values | None) -> dict[str, Any]:
    single = plain_value(values) if getattr(values, "ndim", 0) == 0 else values
    members = [single] if isinstance(single, str | int) else all_of(single)
    if values is not None and not members and name == "any_of":
        raise ValueError  # It would arrive as no test at all, and pass what it is meant to stop.
    return {name: members} if members and isinstance(members[0], str) else {f"{name}_ints": int64s(members)}


def number_of(value: Any) -> int | float:
    """A time or a duration is in seconds."""
    number = attribute_value(value)
    is_vague = isinstance(value, date) and not getattr(value, "tzinfo", None)  # Local time, or UTC?
    if is_vague or not isinstance(number, int | float):
        raise ValueError
    return number


def _bound(name: str, value: Any) -> dict[str, Any]:
    if value is None:
        return {}
    number = number_of(value)
    if isinstance(number, float) or not 2**53 <= abs(number) < 2**63 or number == 2**63 - 1:
        return {name: float(number)}  # The doubles nearest to int64's ends stand for those.
    # A gateway before 0.8 goes by the double alone, and refuses NaN.
    return {f"{name}_int": number, name: float(number) if float(number) == number else math.nan}


def _encode_either(either: Either) -> pb.Condition:
    branches = [pb.Branch(all=encode_filter(branch)) for branch in all_of(either.branches)]
    if not branches or not all(branch.all for branch in branches):
        raise ValueError
    return pb.Condition(either=branches)


def _encode_test(condition: Condition) -> pb.Condition:
    return pb.Condition(
        attribute=condition.attribute,
        allow_missing=plain_value(condition.allow_missing),
        **_bound("min", condition.min),
        **_bound("max", condition.max),
        **_listed("any_of", condition.any_of),
        **_listed("none_of", condition.none_of),
    )


def encode_filter(conditions: Collection[Condition | Either] | None) -> list[pb.Condition]:
    return [
        _encode_either(each) if isinstance(each, Either) else _encode_test(each)
        for each in all_of(conditions)
    ]


def encode_cap(cap: Cap | None) -> pb.Cap | None:
    return None if cap is None else pb.Cap(attribute=cap.attribute, most=plain_value(cap.most))


def encode_bloom(seen: SeenFilter | bytes | None) -> bytes:
    """bytes() would also take a list of small ids, or a size."""
    if not isinstance(seen, SeenFilter | bytes | bytearray | memoryview | None):
        raise TypeError
    return b"" if seen is None else bytes(seen)
