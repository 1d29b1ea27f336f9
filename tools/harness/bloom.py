"""Reads a split-block Bloom filter as Parquet's specification describes it."""

import numpy as np

_PRIMES = (
    11400714785074694791,
    14029467366897019727,
    1609587929392839161,
    9650029242287828579,
    2870177450012600261,
)
_SALTS = 0x47B6137B, 0x44974D91, 0x8824AD5B, 0xA2B7289D, 0x705495C7, 0x2DF1424B, 0x9EFC4947, 0x5C6BFB31


def xxh64(ids: np.ndarray) -> np.ndarray:
    one, two, three, four, five = map(np.uint64, _PRIMES)
    lane = ids.astype(np.int64).view(np.uint64) * two
    state = (lane << 31 | lane >> 33) * one ^ five + np.uint64(8)
    state = (state << 27 | state >> 37) * one + four
    for shift, prime in (33, two), (29, three), (32, np.uint64(1)):
        state = (state ^ state >> shift) * prime
    return np.asarray(state)


def may_hold(bitset: bytes, ids: np.ndarray) -> np.ndarray:
    words, hashes = np.frombuffer(bitset, "<u4").reshape(-1, 8), xxh64(ids)
    block, key = (hashes >> 32) * len(words) >> 32, hashes.astype(np.uint32)
    return np.asarray(np.all([words[block, i] >> (key * salt >> 27) & 1 for i, salt in enumerate(_SALTS)], 0))
