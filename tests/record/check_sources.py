"""Checks an answer with sources: each is a list of its own, given what the earlier ones returned."""

from collections import Counter

import numpy as np
import wire
from check_items import Findings, Listing
from hashes import Array
from history import History
from wire import Message, Row


def _known_likes(history: History, row: Row, source: Message, part: Message) -> list[int]:
    """Their places in the source. An addition after the answer's position is known if the answer shows it."""
    generation = history.generation(part.generation)
    places = generation.place[history.world.rows(source.like_item_ids)]
    shown = set(part.vector_index or [0] * len(part.item_ids))
    return [
        number
        for number, place in enumerate(places.tolist())
        if place >= 0
        and generation.allowed_since[place] < row.received
        and (generation.owed_from[place] <= part.position or number in shown)
    ]


def _part(response: Message, first: int, end: int) -> Message:
    part = wire.Response()
    part.CopyFrom(response)
    for name in "item_ids", "scores", "vector_index", "item_vectors":
        values = getattr(response, name)
        each = len(values) // max(1, len(response.item_ids))
        part.ClearField(name)
        getattr(part, name).extend(values[first * each : end * each])
    return part


def _alone(request: Message, source: Message, earlier: list[int]) -> Message:
    alone = wire.Request()
    alone.CopyFrom(request)
    alone.count = source.count
    alone.filter.extend(source.filter)
    alone.boosts.extend(source.boosts)
    alone.exclude_item_ids.extend(
        [*earlier, *(item for one in request.sources for item in one.like_item_ids)]
    )
    return alone


def check_sources(
    history: History,
    row: Row,
    request: Message,
    response: Message,
    shared: tuple[Array, list[int], Array],
    tally: Counter[str],
) -> Findings:
    """`shared` has the request's own vectors, their numbers, and their scores for every item."""
    index, generation = response.source_index[:], history.generation(response.generation)
    if (
        len(index) != len(response.item_ids)
        or index != sorted(index)
        or max(index, default=0) >= len(request.sources)
    ):
        yield "sources", "source_index does not list the items source by source"
        return
    several = any(len(one.like_item_ids or shared[1]) > 1 for one in request.sources)
    if len(response.vector_index) != several * len(index):
        yield "vector-index", "it is not given exactly when a source has several vectors"
        return
    for number, source in enumerate(request.sources):
        first, end = np.searchsorted(index, [number, number + 1]).tolist()
        part, earlier = _part(response, first, end), response.item_ids[:first]
        queries, numbers, exact = shared
        if source.like_item_ids:
            numbers = _known_likes(history, row, source, part)
            queries = generation.vectors[generation.place[history.world.rows(source.like_item_ids)][numbers]]
            exact = queries @ generation.vectors.T
        if numbers:
            alone = _alone(request, source, earlier)
            yield from Listing(history, row, alone, part, queries, exact, earlier).findings(numbers, tally)
        elif part.item_ids:
            yield "sources", "a source that knows none of its liked items is not empty"
