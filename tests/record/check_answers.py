"""Checks where one answer comes from, and what it says of itself."""

from collections import Counter

import attributes
import numpy as np
import wire
from check_items import DELAY, LEAD, Findings, Listing, fenced
from check_sources import check_sources
from hashes import Array
from history import History
from trouble import Trouble
from wire import Message, Row

_UNCONFIRMED_FIELDS = "return_currency", "routing_key", "cluster_id"
_FRESH = 5  # seconds in which an addition is served
_STEPS = ["gather", "plan", "join", "hedge", "network", "replica", "missing_shards", "later_rounds", "merge"]


def queries_of(
    history: History, row: Row, request: Message, response: Message
) -> tuple[Array, list[int]] | None:
    """The vectors to search with and their numbers, or None if this generation must refuse the request."""
    if response.generation not in history.export_of or row.kind == "invalid":
        return None
    generation = history.generation(response.generation)
    if request.query_vectors:
        numbers = [
            n for n, one in enumerate(request.query_vectors) if one.training_run == generation.run.name
        ]
        vectors = np.array([request.query_vectors[number].values[:] for number in numbers], np.float32)
        return (vectors, numbers) if numbers else None
    if request.like_item_ids:
        places = generation.place[history.world.rows(request.like_item_ids)]
        known = (places >= 0).all() and (generation.allowed_since[places] < row.received).all()
        return (generation.vectors[places], list(range(len(places)))) if known else None
    run = generation.run
    return None if run.fails_on(request) else (run.user(request), list(range(len(run.interests))))


def _check_origin(history: History, row: Row, request: Message, response: Message) -> Findings:
    number, export = response.generation, history.export_of[response.generation]
    floor = history.floor(export["model"], fenced(row))
    if number < floor:
        yield "cutover", f"generation {number} after {floor} was acknowledged"
    if number in history.dead:
        yield "dead-stays-dead", f"generation {number} was reported refused or aborted"
    if (response.model, response.training_run) != (export["model"], export["run"]):
        yield "names", f"generation {number} is not of {response.model} and {response.training_run}"
    if export["model"] not in history.models(
        request.model, fenced(row), row.received, bool(request.routing_key)
    ):
        yield (
            "arms",
            f"{export['model']} answered for {request.model!r}, with the key {request.routing_key.hex()}",
        )
    if row.sent > history.lease_ends(row.sent, row.received)[1] + 0.02:
        yield "leases", "it was answered after the end of the lease"
    lasts = row.sent + response.currency.current_ms / 1000
    if number < history.floor(export["model"], lasts):
        yield "currency", f"a cutover was acknowledged within its {response.currency.current_ms} ms"


def _check_demands(request: Message, response: Message, shards: int) -> Findings:
    missing = set(response.missing_shards)
    if (
        response.partial != bool(missing)
        or len(missing) != len(response.missing_shards)
        or not missing < set(range(shards))
    ):
        yield "coverage", f"partial is {response.partial} with {missing} missing of {shards}"
    if response.generation < request.min_generation or response.position < request.min_position:
        yield "demands", "under min_generation or min_position"
    if request.min_position and request.cluster_id == wire.OTHER_CLUSTER:
        yield "demands", "another cluster's min_position was taken as met"
    if request.generation not in (0, response.generation):
        yield "demands", f"generation {response.generation} answered a request for {request.generation}"
    if request.generation and request.cluster_id == wire.OTHER_CLUSTER:
        yield "demands", "another cluster's generation was taken for this one's"
    if not response.cluster_id or request.cluster_id not in ("", wire.OTHER_CLUSTER, response.cluster_id):
        yield "names", f"the cluster's id has become {response.cluster_id!r}"
    if missing and request.require_complete:
        yield "demands", "partial despite require_complete"
    fields = {
        f.number for f, _ in request.ListFields() if f.number >= 12 and f.name not in _UNCONFIRMED_FIELDS
    }
    if set(response.applied_fields) != fields:
        yield "echoes", f"applied_fields is {response.applied_fields}, and not {fields}"
    if response.tag != request.tag or bool(response.user_vector) != request.return_user_vector:
        yield "echoes", "another tag, or a user vector that is not as asked"
    if request.HasField("explain_item_id") != response.HasField("explanation"):
        yield "explanations", "it is not as asked"


def _check_timing(row: Row, request: Message, response: Message) -> Findings:
    timing = response.timing
    if response.HasField("timing") != request.return_timing:
        yield "timing", "it is not as asked"
    elif request.return_timing:
        names, total = [step.name for step in timing.steps], timing.total_micros
        if not names or names != [name for name in _STEPS if name in names]:
            yield "timing", f"the steps are {names}"
        if abs(total - sum(step.micros for step in timing.steps)) > len(names):
            yield "timing", "the steps do not add up to the total"
        if total > 1e6 * (row.received - row.sent):
            yield "timing", f"{total} µs, though the client waited {1e6 * (row.received - row.sent):.0f}"
        if not timing.in_replica_micros <= timing.slowest_replica_micros <= total:
            yield "timing", "the slowest replica's times do not lie within each other and the total"
        searched = timing.rounds and timing.slowest_replica.startswith("r")
        if timing.gateway != row.gateway or (response.item_ids and not searched):
            yield "timing", f"{timing.gateway!r} asked {timing.slowest_replica!r} in {timing.rounds} rounds"


def _check_values(history: History, row: Row, request: Message, response: Message) -> Findings:
    if [column.name for column in response.attributes] != request.return_attributes[:]:
        yield "values", "the attributes are not those asked for"
        return
    rows = history.world.rows(response.item_ids).clip(max=history.world.size - 1)
    for column in response.attributes:
        states = history.values(fenced(row), row.received, response.position)
        allowed = zip(*(attributes.values(column.name, columns[column.name][rows]) for columns in states))
        shown = attributes.returned(column)
        if len(shown) != len(rows) or any(one not in own for one, own in zip(shown, allowed)):
            yield "values", f"a value of {column.name} is old or wrong"


def _check_service(history: History, trouble: Trouble, row: Row, response: Message) -> Findings:
    """Whether an answer that is right in itself is as whole, fresh and prompt as the faults allowed."""
    sent, received, gateway = row.sent, row.received, row.gateway
    behind = response.position < history.position_by(sent - _FRESH)
    if not (response.partial or behind or received - sent > 0.5):
        return
    if trouble.strained(sent - 1, received, gateway) or trouble.out(gateway, sent - 3, received):
        return
    if response.partial and not trouble.replicas_failed(sent - 15, received):
        yield "needless-gaps", f"no replica had failed, but {response.missing_shards} are missing"
    copies = trouble.copies(gateway, response.model, response.generation, sent, received)
    if ready := [name for name, shards in copies.items() if shards & set(response.missing_shards)]:
        yield (
            LEAD,
            f"partial, although {ready} had some of {response.missing_shards} of {response.generation}",
        )
    if behind and not trouble.any_fault(sent - _FRESH - 3, received):
        yield "freshness", f"position {response.position} was passed {_FRESH} s ago"
    elif response.position < history.position_by(sent - 10):
        healthy = [
            trouble.healthy_shards(gateway, response.model, int(sent) - back, True) for back in (0, 4, 8)
        ]
        if all(
            one.get(response.generation) == history.export_of[response.generation]["shards"]
            for one in healthy
        ):
            yield (
                LEAD,
                f"over 10 s behind the log at {response.position}, though each shard can follow it",
            )
    if received - sent > 0.5 and not trouble.any_fault(sent - 3, received):
        yield DELAY, f"an answer took {received - sent:.2f} s"


def check_answer(
    history: History,
    trouble: Trouble,
    row: Row,
    request: Message,
    response: Message,
    tally: Counter[str],
    exact: Array | None = None,
) -> Findings:
    """`exact` has every item's score for each query, if the caller has worked that out for many at once."""
    if response.generation not in history.export_of:
        yield "dead-stays-dead", f"nobody published a generation {response.generation}"
        return
    generation = history.generation(response.generation)
    yield from _check_origin(history, row, request, response)
    yield from _check_demands(request, response, generation.export["shards"])
    yield from _check_timing(row, request, response)
    yield from _check_values(history, row, request, response)
    yield from _check_service(history, trouble, row, response)
    if response.position > history.position_before(row.received):
        yield "positions", f"position {response.position} had not been written yet"
    searched = queries_of(history, row, request, response)
    if searched is None:
        yield "refusals", f"generation {response.generation} should have refused it"
        return
    queries, numbers = searched
    given = np.array(response.user_vector[:])
    if given.size and (
        given.size != queries.size
        or np.linalg.norm(given - queries.ravel()) > 1e-3 * np.linalg.norm(queries.astype(float))
    ):
        yield "user-vector", "it is not this generation's"
    exact = queries @ generation.vectors.T if exact is None else exact
    if request.sources:
        yield from check_sources(history, row, request, response, (queries, numbers, exact), tally)
    else:
        yield from Listing(history, row, request, response, queries, exact).findings(numbers, tally)


def check_restored(history: History, row: Row, tally: Counter[str]) -> Findings:
    """A restored backup answers as if it had been asked when it began, and had answered when it ended."""
    request, response = parse(history, row)
    if not (searched := queries_of(history, row, request, response)):
        yield "names", f"generation {response.generation} is unknown, or should have refused it"
        return
    tally["from a restored backup"] += 1
    generation, (queries, numbers) = history.generation(response.generation), searched
    if response.generation < history.floor(request.model, row.sent) or response.generation in history.dead:
        yield "cutover", f"generation {response.generation} did not serve then"
    if (response.model, response.training_run) != (request.model, generation.run.name):
        yield "names", f"generation {response.generation} is of another model or run"
    if response.position < history.position_by(row.sent):
        yield "positions", f"{response.position} is under {history.position_by(row.sent)}"
    # The copy uses later positions again, the first of them for its recovery.
    response.position = min(response.position, int(history.position_by(row.sent)))
    yield from _check_values(history, row, request, response)
    listing = Listing(history, row, request, response, queries, queries @ generation.vectors.T)
    yield from listing.findings(numbers, Counter())


def parse(history: History, row: Row) -> tuple[Message, Message]:
    request = wire.Request.FromString(row.request)
    if row.seen is not None:
        request.exclude_bloom = history.world.seen[row.seen]
    request.routing_key = request.routing_key or request.routing_id.encode()
    if request.cluster_id == wire.OTHER_CLUSTER:
        request.min_generation = 0
    return request, wire.Response.FromString(row.response)
