"""Checks that a refusal is the request's own fault, or else that some fault of the time explains it."""

import wire
from check_items import DELAY, LEAD, Findings
from history import History
from lab import STORE
from trouble import Trouble
from wire import Message, Row


def _deserved(history: History, row: Row, request: Message, possible: list[int]) -> bool:
    if row.code == wire.PRECONDITION:
        runs = {vector.training_run for vector in request.query_vectors}
        return bool(runs) and any(history.export_of[number]["run"] not in runs for number in possible)
    if row.code == wire.INVALID:
        return row.kind == "invalid" or any(history.generation(n).run.fails_on(request) for n in possible)
    for generation in map(history.generation, possible):
        places = generation.place[history.world.rows(request.like_item_ids)]
        if ((places < 0) | (generation.owed_from[places] > request.min_position)).any():
            return True
    return bool(request.model == "unknown")


def _check_min_generation(
    history: History, trouble: Trouble, row: Row, request: Message, models: set[str]
) -> Findings:
    least = request.min_generation
    if all(least <= history.floor(model, row.sent) for model in models):
        yield "not-stranded", f"it was acknowledged: {row.text}"
    elif trouble.may_lack_canary(row.gateway, row.sent):
        return
    elif history.canary_seen(least, "open")[0] < row.sent and models == {history.export_of[least]["model"]}:
        yield "not-stranded", f"the canary had opened: {row.text}"


def _lacks_shards(history: History, trouble: Trouble, row: Row, request: Message, model: str) -> bool:
    """Only a request that depends on the item log needs copies that can follow it."""
    current = bool(request.min_position or request.filter or request.HasField("cap"))
    healthy = trouble.healthy_shards(row.gateway, model, int(row.sent), current)
    return not healthy or any(count < history.export_of[n]["shards"] for n, count in healthy.items())


def _lacks_control(trouble: Trouble, row: Row) -> bool:
    """By the table "What goes on without what", and the gateway's own words for what it lacks."""
    gateway, span = row.gateway, (row.sent - 10, row.received)
    store, etcd = trouble.apart(gateway, STORE, *span), trouble.lacks_etcd(gateway, *span)
    if "cannot confirm" in row.text:
        since = trouble.apart_since(gateway, STORE, *span)
        return store and (
            trouble.out(gateway, since - 5, row.sent) or trouble.lacks_etcd(gateway, since - 5, row.sent)
        )
    if "lacks the takedown list" in row.text:
        return store
    return "has not loaded" in row.text and (store or etcd or trouble.fetches_alone(gateway, row.sent))


def _has_cause(history: History, trouble: Trouble, row: Row, request: Message, models: set[str]) -> bool:
    gateway, sent, received = row.gateway, row.sent, row.received
    if trouble.out(gateway, sent - 4, received + 1) or trouble.strained(sent - 1, received, gateway):
        return True
    if row.code == wire.DISCONNECTED:  # An idle HTTP connection learns late of its end.
        return row.via == "json" and trouble.out(gateway, sent - 21, sent)
    hasty = request.min_position > history.position_by(sent) or 0 < request.timeout_ms < 700
    if hasty and (row.code == wire.DEADLINE or row.reason == wire.Refusal.MIN_POSITION):
        return True
    if trouble.any_fault(sent - 30, received) and any(
        _lacks_shards(history, trouble, row, request, model) for model in models
    ):
        return True
    return row.code == wire.UNAVAILABLE and _lacks_control(trouble, row)


def check_refusal(history: History, trouble: Trouble, row: Row, request: Message) -> Findings:
    models = history.models(request.model, row.sent, row.received, bool(request.routing_key))
    demands = {
        wire.Refusal.MIN_GENERATION: request.min_generation,
        wire.Refusal.REQUIRE_COMPLETE: request.require_complete,
        wire.Refusal.MIN_POSITION: request.min_position,
        wire.Refusal.LIKE_ITEM_IDS: request.like_item_ids,
    }
    if row.code in (wire.UNANSWERED, wire.UNASKED, wire.MALFORMED):
        yield "one-outcome", f"code {row.code}: {row.text}"
    elif row.code in (wire.INVALID, wire.NOT_FOUND, wire.PRECONDITION):
        if not _deserved(history, row, request, history.possible(models, row.sent, row.received)):
            yield "refusals", f"a sound request for {request.model!r} got code {row.code}: {row.text}"
    elif row.code not in (*wire.HTTP, wire.DISCONNECTED) and row.via != "unary":
        yield "refusals", f"the API has no code {row.code}: {row.text}"
    elif not demands.get(row.reason, True):
        yield "refusals", f"its reason {row.reason} is no demand of the request: {row.text}"
    elif row.reason == wire.Refusal.MIN_POSITION and request.cluster_id == wire.OTHER_CLUSTER:
        return
    elif row.reason == wire.Refusal.MIN_GENERATION:
        yield from _check_min_generation(history, trouble, row, request, models)
    elif not _has_cause(history, trouble, row, request, models):
        late = row.code in (wire.DEADLINE, wire.EXHAUSTED) or row.reason == wire.Refusal.MIN_POSITION
        yield DELAY if late else LEAD, f"code {row.code}: {row.text}"
