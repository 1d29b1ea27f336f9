"""Who may get a canary's answers. That none does after its retreat is the ordinary rule of the cutover."""

import math
from collections import defaultdict

from harness.record import Exchange
from harness.timeline import Publication, Timeline
from harness.verdict import Verdict

STANDARD_ERRORS = 6


def judge(exchanges: list[Exchange], timeline: Timeline, verdict: Verdict) -> None:
    for canary in timeline.publications:
        if canary.canary_percent and canary.generation:
            own = [one for one in exchanges if one.response.model == canary.model]
            _judge_one(canary, canary.generation, own, timeline, verdict)


def _judge_one(
    canary: Publication, generation: int, exchanges: list[Exchange], timeline: Timeline, verdict: Verdict
) -> None:
    served = [one for one in timeline.of(canary.model) if one.outcome != "refused"]
    stable = timeline.stable_beside(generation).generation or 0
    later = served[served.index(canary) + 1 :]
    promoted = min((one.started_ns for one in later if one.generation == generation), default=math.inf)
    if canary.bake_seconds and canary.outcome != "retreated":
        promoted = min(promoted, canary.started_ns + 1e9 * canary.bake_seconds)
    # Any higher min_generation asks for the canary.
    by_key = [one for one in exchanges if one.request.min_generation <= stable and one.received_ns < promoted]

    arms = _arms(by_key)
    if generation in arms.pop(b"", ()):
        verdict.fail("canary", f"generation {generation} answered a request without a routing key", 1)
    if _excess(arms, generation, canary.canary_percent) > STANDARD_ERRORS:
        verdict.fail("canary", f"generation {generation} had more than its share of routing keys", 1)

    if canary.outcome != "canary":
        return
    decided = min((one.started_ns for one in later), default=math.inf)
    arms = _arms([one for one in by_key if one.sent_ns > canary.ended_ns and one.received_ns < decided])
    arms.pop(b"", None)
    if moved := sum(len(generations) > 1 for generations in arms.values()):
        verdict.fail("canary", f"a routing key changed sides while generation {generation} was open", moved)
    if _excess(arms, generation, canary.canary_percent) < -STANDARD_ERRORS:
        verdict.fail("canary", f"generation {generation} had less than its share of routing keys", 1)


def _arms(exchanges: list[Exchange]) -> dict[bytes, set[int]]:
    arms = defaultdict(set)
    for one in exchanges:
        arms[one.request.routing_key].add(one.response.generation)
    return arms


def _excess(arms: dict[bytes, set[int]], generation: int, percent: float) -> float:
    """By how many standard errors the generation's keys exceed its share."""
    expected = len(arms) * percent / 100
    found = sum(generation in generations for generations in arms.values())
    return (found - expected) / math.sqrt(1 + expected * (1 - percent / 100))
