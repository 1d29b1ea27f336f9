"""What a request adds to its items' inner products."""

from collections.abc import Collection
from dataclasses import KW_ONLY, dataclass
from datetime import datetime, timedelta

from genpin._filters import Condition, Either, all_of, encode_filter, number_of
from genpin._values import plain_value
from genpin.v1 import candidates_pb2 as pb


@dataclass(frozen=True)
class Boost:
    """Adds `weight` to the score of the items that pass `when`.

    With an `attribute`, the weight is multiplied by the item's value, and an item without one gets nothing.
    With a `half_life` too, it is multiplied by 0.5 ** (abs(value - origin) / half_life) instead.
    """

    weight: float
    _: KW_ONLY
    when: Collection[Condition | Either] = ()
    attribute: str = ""
    origin: float | datetime = 0
    half_life: float | timedelta | None = None


def _encode_boost(boost: Boost) -> pb.Boost:
    half_life = 0 if boost.half_life is None else number_of(boost.half_life)
    if boost.half_life is not None and half_life == 0:
        raise ValueError  # It would arrive as none, and the weight be multiplied by the value itself.
    return pb.Boost(
        weight=plain_value(boost.weight),
        when=encode_filter(boost.when),
        attribute=boost.attribute,
        origin=number_of(boost.origin),
        half_life=half_life,
    )


def encode_boosts(boosts: Collection[Boost] | None) -> list[pb.Boost]:
    return list(map(_encode_boost, all_of(boosts)))
