"""The Python client writes lists of ids itself, and they must arrive as protobuf would write them."""

from typing import Any

import numpy as np
import pytest

from genpin import Request
from genpin._messages import encode
from genpin.v1 import candidates_pb2 as pb

SIGNED = [sign * 2**bits + step for bits in range(63) for sign in (1, -1) for step in (-1, 0, 1)]
SIGNED += [2**63 - 1, -(2**63)]
UNSIGNED = [each % 2**64 for each in SIGNED]


@pytest.mark.parametrize(
    ("given", "sent"),
    [
        (SIGNED, SIGNED),
        (UNSIGNED, SIGNED),
        (SIGNED + UNSIGNED, SIGNED * 2),
        (np.array(SIGNED)[::-1], SIGNED[::-1]),
        (np.array(SIGNED, ">i8"), SIGNED),
        (np.array(UNSIGNED, np.uint64), SIGNED),
        (np.arange(-500, 500, dtype=np.int16), list(range(-500, 500))),
    ],
)
def test_they_are_sent_as_protobuf_would_send_them(given: Any, sent: list[int]) -> None:
    ours = encode(Request(item_ids=given, exclude_item_ids=given, count=7))
    theirs = pb.CandidatesRequest(item_ids=sent, exclude_item_ids=sent, count=7)
    assert ours.SerializeToString() == theirs.SerializeToString()


@pytest.mark.parametrize(
    "ids",
    [
        [*SIGNED, 1.0],
        [*UNSIGNED, 1.0],
        [*UNSIGNED, 2**64],
        np.zeros(1000),
        np.zeros((1000, 2), np.int64),
        np.ma.masked_equal(np.arange(1000), 5),
        bytearray(1000),
    ],
)
def test_what_is_not_a_list_of_ids_is_refused(ids: Any) -> None:
    with pytest.raises(ValueError, match="exclude_item_ids must be a list of 64-bit integers"):
        encode(Request(exclude_item_ids=ids))
