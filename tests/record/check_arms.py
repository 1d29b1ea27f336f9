"""Checks, over all answers, how routes and canaries divide the keys."""

import itertools
import math
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from events import Event
from history import History, flag

Timed = Iterator[tuple[str, float, str]]  # the promise, when, and what is wrong


class Draw(NamedTuple):
    """Who gave one answer."""

    sent: float
    received: float
    gateway: str
    asked: str
    key: bytes
    min_generation: int
    ordinary: bool  # no generation would have refused it
    typical: bool  # it named no generation, and its gateway shed nothing; either thins one arm out more
    model: str
    generation: int
    version: int = -1  # of the takedown list, if it was asked for


def _is_off(count: int, keys: int, percent: float) -> bool:
    """By over a point, and by more than chance."""
    share = percent / 100
    return abs(count - keys * share) > max(0.01 * keys, 5 * math.sqrt(keys * share * (1 - share)) + 2)


def _check_route(history: History, name: str, draws: list[Draw], tally: Counter[str]) -> Timed:
    steps = history.routes[name]
    arms: list[dict[bytes, str]] = [{} for _ in steps.changes]
    counted: list[dict[bytes, str]] = [{} for _ in steps.changes]
    for draw in draws:
        least, most = steps.bounds(draw.sent, draw.received)
        if draw.asked == name and draw.key and least == most:
            if draw.typical:
                counted[least - 1][draw.key] = draw.model
            tally["keys met again on a route"] += draw.key in arms[least - 1]
            if arms[least - 1].setdefault(draw.key, draw.model) != draw.model:
                yield "sticky-arms", draw.sent, f"{draw.gateway}: a key of {name} went over to {draw.model}"
    for change, of_key in zip(steps.changes, counted):
        counts = Counter(of_key.values())
        if any(_is_off(counts[model], len(of_key), share) for model, share in change["shares"].items()):
            yield "shares", change["ended"], f"{name} gave {dict(counts)} for {change['shares']}"
    for first, middle, last, before, after in zip(*(steps.changes[n:] for n in range(3)), arms, arms[2:]):
        undone = first["shares"] == last["shares"] and len(first["shares"]) == len(middle["shares"]) == 2
        if undone and any(before[key] != after[key] for key in before.keys() & after.keys()):
            yield "moved-keys", last["ended"], f"the keys did not return with the shares {last['shares']}"
    if len(arms) == 1:
        tally.update(f"keys of {name} on {model}" for model in counted[0].values())
    for (old, before), (new, after) in itertools.pairwise(zip(steps.changes, arms)):
        growth = {
            m: new["shares"].get(m, 0) - old["shares"].get(m, 0) for m in {*before.values(), *after.values()}
        }
        for left, joined in {(before[key], after[key]) for key in before.keys() & after.keys()}:
            if left != joined and not growth[left] < 0 < growth[joined]:
                yield (
                    "moved-keys",
                    new["ended"],
                    f"from {left} to {joined}, as {old['shares']} became {new['shares']}",
                )


def _check_canary(history: History, roll: Event, draws: list[Draw], tally: Counter[str]) -> Timed:
    number = roll["generation"]
    opened, until = history.canary_seen(number, "open")
    sides: dict[bytes, bool] = {}
    counted: dict[bytes, bool] = {}
    for draw in draws:
        if draw.model != roll["model"] or not roll["began"] < draw.sent < draw.received < until:
            continue
        if draw.min_generation > history.floor(draw.model, draw.sent):
            continue
        chosen = draw.generation == number
        if chosen and not draw.key:
            yield (
                "canary-keys",
                draw.sent,
                f"{draw.gateway}: canary {number} answered a request without a key",
            )
        if not draw.key or not draw.ordinary or draw.sent < opened:
            continue
        if draw.typical:
            counted[draw.key] = chosen
        tally["keys met again in a canary"] += draw.key in sides
        if sides.setdefault(draw.key, chosen) != chosen:
            yield (
                "canary-keys",
                draw.sent,
                f"{draw.gateway}: a key changed sides of canary {number}, to {draw.generation}",
            )
    if _is_off(sum(counted.values()), len(counted), float(flag(roll, "--canary"))):
        yield (
            "shares",
            opened,
            f"canary {number} had {sum(counted.values())} of {len(counted)} keys for {roll['flags']}",
        )


def check_arms(history: History, draws: list[Draw], tally: Counter[str]) -> Timed:
    for name in history.routes:
        yield from _check_route(history, name, draws, tally)
    for roll in history.canaries.values():
        yield from _check_canary(history, roll, draws, tally)
