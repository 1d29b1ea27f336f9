"""Client for genpin: a viewing history in, candidates from one generation out."""

from genpin._async_client import AsyncClient
from genpin._boosts import Boost
from genpin._client import Client
from genpin._filters import Cap, Condition, Either
from genpin._messages import Candidates, Explanation, Refused, Request, Source, Timing, Vector
from genpin._seen import SeenFilter
from genpin._string_ids import hash_catalog, hash_id
from genpin._writer import LogState, Writer

__all__ = [
    "AsyncClient",
    "Boost",
    "Candidates",
    "Cap",
    "Client",
    "Condition",
    "Either",
    "Explanation",
    "LogState",
    "Refused",
    "Request",
    "SeenFilter",
    "Source",
    "Timing",
    "Vector",
    "Writer",
    "hash_catalog",
    "hash_id",
]
