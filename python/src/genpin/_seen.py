"""Parquet's split-block Bloom filter of int64 ids, for `exclude_bloom`."""

import math
from collections.abc import Collection
from functools import lru_cache

import numpy as np

from genpin._values import int64s

MOST_BYTES = 128 * 1024
_BLOCK_BYTES = 32  # eight words, of which an id sets one bit each
_SALTS = np.array(
    [0x47B6137B, 0x44974D91, 0x8824AD5B, 0xA2B7289D, 0x705495C7, 0x2DF1424B, 0x9EFC4947, 0x5C6BFB31],
    np.uint32,
)
_P1, _P2, _P3 = np.array([0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9], np.uint64)
_P4, _P5 = np.array([0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5], np.uint64)


def _rotated(words: np.ndarray, bits: int) -> np.ndarray:
    return np.asarray((words << bits) | (words >> (64 - bits)))


def _xxh64(words: np.ndarray) -> np.ndarray:
    """Of each word's eight bytes, with seed 0. A hashing library would take one call for each."""
    state = _rotated((_P5 + np.uint64(8)) ^ (_rotated(words * _P2, 31) * _P1), 27) * _P1 + _P4
    state = (state ^ (state >> 33)) * _P2
    state = (state ^ (state >> 29)) * _P3
    return np.asarray(state ^ (state >> 32))


def _words(ids: Collection[int]) -> np.ndarray:
    if (
        isinstance(ids, np.ndarray)
        and not np.ma.isMaskedArray(ids)
        and ids.ndim == 1
        and ids.dtype.kind in "iu"
    ):
        return ids.astype(np.uint64)
    try:
        return np.array(int64s(ids), np.int64).view(np.uint64)
    except (TypeError, OverflowError):
        raise ValueError("ids must be a list of 64-bit integers; floats lose ids above 2^53") from None


def _error(ids_in_block: float) -> float:
    """The share of false positives. A block's number of ids is Poisson."""
    chance, total = math.exp(-ids_in_block), 0.0
    for count in range(1, int(ids_in_block + 8 * ids_in_block**0.5) + 8):
        chance *= ids_in_block / count
        total += chance * (1 - (31 / 32) ** count) ** 8
    return total


@lru_cache
def _most_ids_in_block(error: float) -> float:
    low, high = 0.0, 256.0
    for _ in range(24):
        middle = (low + high) / 2
        low, high = (middle, high) if _error(middle) <= error else (low, middle)
    return low


class SeenFilter:
    """The videos that a user has seen, in about 11 bits each. Store it as `bytes(seen)`."""

    def __init__(self, capacity: int, error: float = 0.01) -> None:
        """Once it holds `capacity` ids, the share `error` of all others is excluded too."""
        if capacity < 0 or not 0 < error < 1:
            raise ValueError("capacity must not be negative, and error must be between 0 and 1")
        in_block = _most_ids_in_block(error)
        most = int(in_block * (MOST_BYTES // _BLOCK_BYTES))
        if capacity > most:
            raise ValueError(
                f"the limit of 128 KiB holds {most:,} ids at an error of {error}, not {capacity:,}"
            )
        self._blocks = np.zeros((math.ceil(capacity / in_block) if capacity else 1, 8), "<u4")

    @classmethod
    def of(cls, ids: Collection[int], error: float = 0.01) -> "SeenFilter":
        """One that is just large enough for these."""
        seen = cls(len(ids), error)
        seen.update(ids)
        return seen

    @classmethod
    def from_bytes(cls, bitset: bytes) -> "SeenFilter":
        if not 0 < len(bitset) <= MOST_BYTES or len(bitset) % _BLOCK_BYTES:
            raise ValueError(f"a filter has a multiple of 32 bytes, up to 128 KiB, and not {len(bitset):,}")
        seen = cls.__new__(cls)
        seen._blocks = np.frombuffer(bitset, "<u4").reshape(-1, 8).copy()
        return seen

    def add(self, item_id: int) -> None:
        self.update([item_id])

    def update(self, ids: Collection[int]) -> None:
        blocks, bits = self._places(ids)
        order = np.argsort(blocks, kind="stable")
        blocks = blocks[order]
        starts = np.flatnonzero(np.diff(blocks, prepend=-1))
        self._blocks[blocks[starts]] |= np.bitwise_or.reduceat(bits[:, order], starts, axis=1).T

    def __contains__(self, item_id: int) -> bool:
        """True also for a false positive."""
        blocks, bits = self._places([item_id])
        return bool(np.all(self._blocks[blocks] & bits.T))

    def __bytes__(self) -> bytes:
        return self._blocks.tobytes()

    def __repr__(self) -> str:
        return f"SeenFilter(<{self._blocks.nbytes:,} bytes>)"

    def _places(self, ids: Collection[int]) -> tuple[np.ndarray, np.ndarray]:
        """Each id's block, and for each word of a block, each id's bit."""
        hashes = _xxh64(_words(ids))
        blocks = ((hashes >> 32) * len(self._blocks) >> 32).astype(np.int16)
        return blocks, np.uint32(1) << (_SALTS[:, None] * hashes.astype(np.uint32) >> 27)
