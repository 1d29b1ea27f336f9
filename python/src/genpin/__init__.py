"""Client for genpin: a viewing history in, candidates from one generation out."""

from genpin._async_client import AsyncClient
from genpin._client import Client
from genpin._messages import Candidates, Refused, Request
from genpin._string_ids import hash_catalog, hash_id

__all__ = ["AsyncClient", "Candidates", "Client", "Refused", "Request", "hash_catalog", "hash_id"]
