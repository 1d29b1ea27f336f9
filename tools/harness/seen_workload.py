"""Users who have seen much of what would be recommended to them."""

import base64
from collections.abc import Iterator
from typing import Any

import numpy as np

from genpin import SeenFilter
from harness.export import Export
from harness.record import Request
from harness.reference import Tower

_USERS_AT_ONCE = 32


def with_seen(
    export: Export, users: int, seen: int, seed: int = 0, evenly: bool = False
) -> Iterator[dict[str, Any]]:
    """The first requests, each with a Bloom filter of `seen` among its best 2 x `seen`.

    They favour the top, unless drawn `evenly`.
    """
    rng = np.random.default_rng([seed, 8])
    tower, ids, vectors = Tower(export.tower), np.load(export.ids), np.load(export.vectors, mmap_mode="r")
    requests = export.first_requests(users)
    for first in range(0, users, _USERS_AT_ONCE):
        group = requests[first : first + _USERS_AT_ONCE]
        queries = np.stack([tower.embed(Request.from_json(request)) for request in group])
        for request, scores in zip(group, queries @ vectors.T):
            best = np.argpartition(-scores, 2 * seen)[: 2 * seen]
            best = best[np.argsort(-scores[best])]
            waits = rng.exponential(np.arange(1, len(best) + 1) ** (0 if evenly else 0.5))  # until seen
            bitset = bytes(SeenFilter.of(ids[best[np.argsort(waits)[:seen]]]))
            yield request | {"exclude_bloom": base64.b64encode(bitset).decode()}
