"""Splits an exchange with sources into one for each source, which is then judged like any other."""

from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import numpy as np

from harness.record import Exchange, Request, Source
from harness.reference import Reference
from harness.verdict import require

_NO_SOURCE_TAKES_IT = {"UNKNOWN", "TAKEN_DOWN", "EXCLUDED", "FILTERED_OUT"}


def parts_of(reference: Reference, exchange: Exchange) -> Iterator[Exchange]:
    """A source that knows none of its liked items has no part. Raises BrokenError."""
    request, response = exchange.request, exchange.response
    index = np.array(response.source_index, int)
    require(
        len(index) == len(response.item_ids) == len(response.scores),
        "form",
        "source_index has a wrong length",
    )
    require(np.all(np.diff(index) >= 0), "form", "the items are not listed source by source")
    require(np.all(index < len(request.sources)), "form", "source_index names no source")
    require(response.item_vectors.size % max(1, len(index)) == 0, "form", "item_vectors has a wrong length")
    shared = _places_of_shared_vectors(reference, request)
    several = any(len(each.liked if len(each.liked) else shared) > 1 for each in request.sources)
    require(len(response.vector_index) == len(index) * several, "form", "vector_index has a wrong length")
    _check_explained_source(exchange)
    item_vectors = response.item_vectors.reshape(len(index), -1) if len(index) else np.zeros((0, 0))
    for number, source in enumerate(request.sources):
        own = index == number
        named = np.array(response.vector_index, int)[own] if several else np.zeros(own.sum(), int)
        places = _known_places(reference, source, response.position, named) if len(source.liked) else shared
        require(
            not several or set(named) <= set(places), "form", "vector_index names no vector that was used"
        )
        if len(source.liked) and not places:
            require(not own.any(), "length", "a source that knows none of its liked items is not empty")
            continue
        told = _explanation_for(number, response.explanation)
        earlier = response.item_ids[index < number]
        asked = replace(
            request,
            sources=[],
            count=source.count,
            filter=request.filter + source.filter,
            boosts=request.boosts + source.boosts,
            excluded=np.concatenate([request.excluded, earlier]),
            earlier=earlier,
            return_user_vector=False,
            explained=request.explained if told else None,
        )
        if len(source.liked):
            asked.liked, asked.query_vectors, named = source.liked[places], [], np.searchsorted(places, named)
        answer = replace(
            response,
            source_index=[],
            item_ids=response.item_ids[own],
            scores=response.scores[own],
            vector_index=named.tolist() if len(places) > 1 else [],
            item_vectors=item_vectors[own].ravel(),
            explanation=told,
        )
        yield replace(exchange, request=asked, response=answer)


def _places_of_shared_vectors(reference: Reference, request: Request) -> list[int]:
    runs = [each.training_run for each in request.query_vectors]
    places = [place for place, run in enumerate(runs) if run == reference.training_run]
    return places or list(range(len(reference.searched_with(request))))


def _known_places(reference: Reference, source: Source, position: int, named: np.ndarray) -> list[int]:
    """An item that was added after the answer's position counts if the answer shows that it was known."""
    rows = reference.rows(source.liked).tolist()
    return [
        place
        for place, row in enumerate(rows)
        if row >= 0 and (reference.positions[row] <= position or place in named)
    ]


def _source_of(explanation: dict[str, Any]) -> int | None:
    number = explanation.get("sourceIndex", explanation.get("source_index"))
    return None if number is None else int(number)


def _check_explained_source(exchange: Exchange) -> None:
    item, told = exchange.request.explained, exchange.response.explanation
    require((item is None) == (told is None), "form", "an explanation is lacking, or was not asked for")
    if told is not None:
        held = item in exchange.response.item_ids
        require(
            held == (told["reason"] == "RETURNED"),
            "eligibility",
            f"the explanation {told['reason']} is untrue",
        )
        require(
            (_source_of(told) is None) == (told["reason"] == "NO_VECTOR"), "form", "no source is explained"
        )


def _explanation_for(number: int, told: dict[str, Any] | None) -> dict[str, Any] | None:
    """It tells of the source that came nearest to taking the item."""
    if told is None or _source_of(told) in (number, None):
        return told
    return {"reason": told["reason"]} if told["reason"] in _NO_SOURCE_TAKES_IT else None
