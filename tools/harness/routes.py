"""Which model may answer a request."""

import math
from collections import Counter, defaultdict

from harness.canaries import STANDARD_ERRORS
from harness.record import Exchange
from harness.timeline import Route, Timeline
from harness.verdict import Verdict


def judge(exchanges: list[Exchange], timeline: Timeline, verdict: Verdict) -> None:
    routed = defaultdict(list)
    names = {route.name for route in timeline.routes}
    for one in exchanges:
        source = timeline.publication(one.response.generation)
        if source and source.model != one.response.model:
            verdict.fail(
                "model", f"generation {source.generation} is not of the model that its answer names", 1
            )
        if one.request.model in names:
            routed[one.request.model].append(one)
        elif one.request.model != one.response.model:
            verdict.fail("model", f"{one.response.model} answered a request for {one.request.model}", 1)
    for number, route in enumerate(timeline.routes):
        later = (one.started_ns for one in timeline.routes[number + 1 :] if one.name == route.name)
        end = min(later, default=math.inf)
        _judge_route(
            route,
            [one for one in routed[route.name] if route.ended_ns < one.sent_ns and one.received_ns < end],
            verdict,
        )


def _judge_route(route: Route, exchanges: list[Exchange], verdict: Verdict) -> None:
    arms = defaultdict(set)
    for one in exchanges:
        arms[one.request.routing_key].add(one.response.model)
    if any(route.percent.get(model) != max(route.percent.values()) for model in arms.pop(b"", ())):
        verdict.fail("model", f"a request without a key did not go to the largest arm of {route.name}", 1)
    if moved := sum(len(models) > 1 for models in arms.values()):
        verdict.fail("model", f"a routing key changed its arm of {route.name}", moved)
    keys = Counter(model for models in arms.values() for model in models)
    for model in {*keys, *route.percent}:
        share = route.percent.get(model, 0) / 100
        error = math.sqrt(1 + len(arms) * share * (1 - share)) if share else 0
        if abs(keys[model] - share * len(arms)) > STANDARD_ERRORS * error:
            verdict.fail("model", f"{model} did not have its share of {route.name}", 1)
