"""Errors to plant in a whole record: in who answered which keys, and in what commands said."""

import copy
from collections import Counter
from collections.abc import Callable

from check_arms import Draw, check_arms
from check_commands import check_commands, due_rows
from check_items import check_means
from events import Event
from history import History, flag
from trouble import Trouble

_OTHER = {"default": "wide", "wide": "default"}


def _swapped(draw: Draw, condition: object) -> Draw:
    return draw._replace(model=_OTHER.get(draw.model, "wide")) if condition else draw


def _in_canary(history: History, draw: Draw) -> int:
    """The canary that was open for this answer, if it stayed so for some seconds."""
    for number, roll in history.canaries.items():
        opened, until = history.canary_seen(number, "open")
        if roll["model"] == draw.model and opened < draw.sent < draw.received < until and until - opened > 3:
            return int(number)
    return 0


def _side(draw: Draw, canary: int, condition: object) -> Draw:
    return draw._replace(generation=canary) if canary and condition else draw


_IN_DRAWS: list[tuple[str, str, Callable[[History, Draw], Draw]]] = [
    (
        "sticky-arms",
        "a gateway draws otherwise",
        lambda _, d: _swapped(d, d.asked == "split" and d.gateway == "g2"),
    ),
    (
        "shares",
        "an arm lacks a fifth of its keys",
        lambda _, d: _swapped(d, d.asked == "split" and d.model == "wide" and sum(d.key) % 5 == 0),
    ),
    (
        "moved-keys",
        "each change draws anew",
        lambda h, d: _swapped(d, d.asked == "feed" and h.routes["feed"].bounds(d.sent, d.sent)[0] % 2),
    ),
    (
        "canary-keys",
        "a gateway gives it all",
        lambda h, d: _side(d, _in_canary(h, d), d.key and d.gateway == "g2"),
    ),
    ("canary-keys", "requests without a key", lambda h, d: _side(d, _in_canary(h, d), not d.key)),
    ("shares", "a canary has all keys", lambda h, d: _side(d, _in_canary(h, d), d.key)),
]


def _acknowledged(roll: Event) -> bool:
    return bool(roll["outcome"] == "acknowledged")


# The promise, the error, the kind of event, and what to change in one.
_IN_EVENTS: list[tuple[str, str, str, Callable[[Event], Event]]] = [
    ("reports", "exit 1 on success", "roll", lambda e: {"code": 1}),
    ("ids-grow", "an id is used again", "roll", lambda e: {"generation": 1} if e["generation"] == 2 else {}),
    ("fence", "a takedown returns at once", "takedown", lambda e: {"ended": e["began"] + 1}),
    ("positions", "positions fall", "add", lambda e: {"position": 10**6 - e.get("position", 0)}),
    (
        "bakes",
        "a judge is overruled",
        "roll",
        lambda e: (
            {"flags": ["--judge=object", *e["flags"]]} if flag(e, "--bake") and _acknowledged(e) else {}
        ),
    ),
    (
        "bakes",
        "a bake is cut short",
        "roll",
        lambda e: {"flags": ["--bake=600", *e["flags"]]} if flag(e, "--bake") and _acknowledged(e) else {},
    ),
    ("bakes", "a failing canary stays", "unattended", lambda e: {"decided": False}),
    ("takedowns", "the list lacks an id", "listed", lambda e: {"differences": 1}),
    ("whole", "a staged generation answers", "status", lambda e: {"staged": e["serving"], "canary": None}),
    (
        "whole",
        "a cutover without a shard",
        "status",
        lambda e: {
            "ready": {
                name: {n: [s for s in shards if s] for n, shards in held.items()}
                for name, held in e["ready"].items()
            }
        },
    ),
    ("missing-items", "an id of the catalog", "missing", lambda e: {"rows": [*e["rows"], 5]}),
]
# The error, what is lacking, and how much of it for each of what.
_IN_MEANS = [
    ("recall", "short lists have 94%", "items that short lists lack", 0.06, "items of short lists"),
    ("recall", "a mean of 0.8 for 0.9", "items that samples lack", 40, "samples under --mean-recall"),
]
_GAP = "fresh-gap", "a cutover with a gap", "add"
NAMES = [f"{plant[0]}: {plant[1]}" for plant in (*_IN_DRAWS, *_IN_EVENTS, *_IN_MEANS, _GAP)]


def _without_fillings(history: History, draws: list[Draw]) -> Callable[[Event], Event]:
    """Empties the additions of the first run that needed some to close its gap."""
    for number in sorted({draw.generation for draw in draws} & history.rolls.keys()):
        roll, new = history.rolls[number], history.generation(number)
        before = history.export_of.get(history.floor(roll["model"], roll["began"]), roll)
        retrained = roll["verb"] == "publish" and before["run"] != roll["run"]
        if retrained and new.added[new.place[due_rows(history, roll)]].any():
            break
    else:
        return lambda _: {}
    return lambda addition: {"rows": []} if addition["run"] == roll["run"] else {}


def plant_in_means(tally: Counter[str]) -> dict[str, bool]:
    return {
        f"{promise}: {name}": any(check_means(Counter({**tally, lacking: int(share * tally[whole])})))
        for promise, name, lacking, share, whole in _IN_MEANS
        if tally[whole] > 200
    }


def plant_in_record(history: History, trouble: Trouble, draws: list[Draw]) -> dict[str, bool]:
    """Whether each error that the record has a place for was caught."""
    caught, some = {}, draws[:: 1 + len(draws) // 100_000]
    for promise, name, redraw in _IN_DRAWS:
        if (spoilt := [redraw(history, draw) for draw in some]) != some:
            found = check_arms(history, trouble, spoilt, Counter())
            caught[f"{promise}: {name}"] = any(finding[0] == promise for finding in found)
    for promise, name, kind, change in [*_IN_EVENTS, (*_GAP, _without_fillings(history, some))]:
        events = copy.copy(history.events)
        events[kind] = [event | change(event) for event in events[kind]]
        if events[kind] != history.events[kind]:
            found = check_commands(History(history.folder, events, history.world), trouble, some)
            caught[f"{promise}: {name}"] = any(finding[0] == promise for finding in found)
    return caught
