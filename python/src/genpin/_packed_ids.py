"""Lists of ids enter a request as bytes, since protobuf takes many times as long over Python's integers."""

import sys
from array import array
from typing import Any

import numpy as np

from genpin._values import as_list, int64s
from genpin.v1 import candidates_pb2 as pb

_LENGTH_DELIMITED = 2


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + _varint(number >> 7)


_TAGS = {
    name: _varint(pb.CandidatesRequest.DESCRIPTOR.fields_by_name[name].number << 3 | _LENGTH_DELIMITED)
    for name in ("item_ids", "exclude_item_ids")
}


def packed_ids(ids: Any) -> bytes:
    """As int64s, in the form of a repeated sfixed64."""
    if type(ids) is np.ndarray and ids.ndim == 1 and ids.dtype.kind in "iu":
        return ids.astype("<i8").tobytes()
    listed = as_list(ids)
    try:
        packed = array("q", listed)
    except OverflowError:
        packed = array("q", int64s(listed))
    if sys.byteorder == "big":
        packed.byteswap()
    return packed.tobytes()


def request_of(values: dict[str, Any]) -> pb.CandidatesRequest:
    """`values` go by their fields' names. The history and the exclusions come from packed_ids."""
    request = pb.CandidatesRequest(**{name: value for name, value in values.items() if name not in _TAGS})
    for name, tag in _TAGS.items():
        if ids := values.get(name):
            request.MergeFromString(tag + _varint(len(ids)) + ids)
    return request
