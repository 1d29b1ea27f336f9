"""Checks what commands and writers were told, against each other and against the answers."""

import itertools
import math

import numpy as np
from check_arms import Draw, Timed
from check_items import DELAY, LEAD
from events import Event
from hashes import Array
from history import History, flag
from trouble import Trouble

_FENCE = 6.6
_OUTCOMES = ("staged", "held", "canary", "acknowledged", "retreated", "refused", "unknown")


def _is_retry(history: History, roll: Event) -> bool:
    first = history.rolls.get(roll["generation"], roll)
    return first is not roll and first["run"] == roll["run"] and bool(flag(roll, "--if-serving"))


def _check_report(history: History, roll: Event) -> Timed:
    outcome, at = roll["outcome"], roll["began"]
    unbaked = flag(roll, "--canary") and not flag(roll, "--bake")
    success = "staged" if flag(roll, "--no-wait") else "canary" if unbaked else "acknowledged"
    if not roll["signalled"] and (outcome not in _OUTCOMES or (roll["code"] == 0) != (outcome == success)):
        yield "reports", at, f"{roll['verb']} {roll['flags']} said {outcome}, with exit {roll.get('code')}"
    if "--timeout ran out" in roll.get("error", "") and not flag(roll, "--timeout"):
        yield LEAD, at, f"a rollout did not end: {roll['error']}"
    staged = [
        s["began"]
        for s in history.events["status"]
        if s["model"] == roll["model"] and (s["serving"] or 0) < roll["generation"]
    ]
    lost = any(loss["ended"] > at for loss in history.events["etcd lost"])
    if outcome == "acknowledged" and not lost and roll["ended"] - max([at, *staged]) < _FENCE:
        yield "fence", at, f"generation {roll['generation']} was acknowledged too soon"


def _check_canary(history: History, roll: Event) -> Timed:
    number, at = roll["generation"], roll["began"]
    promoted = [status["ended"] for status in history.events["status"] if status["serving"] == number]
    ordered = any(promotion["generation"] == number for promotion in history.events["promote"])
    if promoted and not ordered:
        # A bake begins with the share, and so before every gateway is known to have that.
        closed = [
            s["began"]
            for s in history.events["status"]
            if s["canary"] and (s["canary"]["generation"], s["canary"]["state"]) == (number, "opening")
            if not s["canary"].get("open_percent", True)
        ]
        opening = max([at, *closed])
        if promoted[0] - opening < float(flag(roll, "--bake") or math.inf):
            yield "bakes", at, f"canary {number} was promoted before its time"
        if flag(roll, "--judge").endswith(("object", "silent")):
            yield "bakes", at, f"canary {number} was promoted without its judge's consent"


def due_rows(history: History, roll: Event) -> Array:
    """Nobody accepts `fresh-gap` here, so a new generation has all that was added before it was staged."""
    number, model = roll["generation"], roll["model"]
    before = max(
        (
            s["serving"]
            for s in history.events["status"]
            if s["model"] == model and 0 < (s["serving"] or 0) < number
        ),
        default=0,
    )
    if before not in history.export_of or before != history.floor(model, roll["began"]):
        return np.zeros(0, int)
    old, new = history.generation(before), history.generation(number)
    statuses = (s for s in history.events["status"] if s["model"] == model and s["began"] > roll["began"])
    lost = min(
        (e["began"] for e in history.events["etcd lost"] if e["ended"] > roll["began"]), default=math.inf
    )
    unstaged = itertools.takewhile(
        lambda s: s["ended"] < lost and all(g[0] < number for g in s["history"]), statuses
    )
    position = history.position_by(max([roll["began"], *(s["began"] for s in unstaged)]))
    # An addition counts whether the serving generation has it from the log or from its export.
    added_at = np.full(history.world.size, np.inf)
    for add in history.events["add"]:
        added_at[add["rows"]] = np.minimum(added_at[add["rows"]], add.get("position", np.inf))
    added_at[: history.world.catalog] = np.inf  # These were only ever repeated.
    since = np.where(old.added, old.owed_from, added_at[old.rows])
    due = (since > new.export["snapshot"]) & (since <= position)
    return np.asarray(old.rows[due & (history.takedown_group[old.rows] == len(history.takedowns))])


def _check_gap(history: History, roll: Event, first_answer: float) -> Timed:
    number = roll["generation"]
    rows, new = due_rows(history, roll), history.generation(number)
    dropped = (new.place[rows] < 0) | (new.allowed_since[new.place[rows]] > first_answer)
    if dropped.any():
        yield (
            "fresh-gap",
            first_answer,
            f"generation {number} lacked {dropped.sum()} items that had been added",
        )


def _check_commit(history: History, roll: Event, first_answer: float) -> Timed:
    """By what `status` showed, unless etcd was set back meanwhile."""
    number = roll["generation"]
    if any(
        roll["began"] < loss["ended"] and loss["began"] < first_answer + 5
        for loss in history.events["etcd lost"]
    ):
        return
    near = [
        s
        for s in history.events["status"]
        if s["model"] == roll["model"] and abs(s["began"] - first_answer) < 4
    ]
    if any(s["began"] > first_answer and s["staged"] == number and not s["canary"] for s in near):
        yield "whole", first_answer, f"generation {number} answered while it was only staged"
    ready = {shard for s in near for held in s["ready"].values() for shard in held.get(str(number), [])}
    watched = len(near) > 6 and near[0]["staged"] == number and not near[0]["canary"]
    if watched and len(ready) < history.export_of[number]["shards"]:
        yield "whole", first_answer, f"generation {number} went live with only the shards {ready}"


def _check_missing(history: History, listing: Event) -> Timed:
    """That the list is complete shows in the end of the hold."""
    rows, at, adds = set(listing["rows"]), listing["began"], history.events["add"]
    if rows - {row for add in adds if add["began"] < listing["ended"] for row in add["rows"] + add["again"]}:
        yield "missing-items", at, f"it lists items for {listing['run']} that nobody has added"
    down, _ = history.taken_down(at, listing["ended"], at)
    if down[history.takedown_group[list(rows)]].any():
        yield "missing-items", at, f"it lists items for {listing['run']} that are taken down"


def _check_repeats(history: History, add: Event) -> Timed:
    """Only with `again` does a writer give an item other attributes than its first."""
    if silent := set(add["again"]) - {*add["ignored"], *add["unchecked"]}:
        yield "repeats", add["began"], f"{add['run']} ignored the attributes of the rows {silent} in silence"
    wronged = np.setdiff1d(add["ignored"], add["again"])
    for export in history.events["export"] if len(wronged) else []:
        if export["run"] == add["run"] and export["began"] < add["ended"]:
            with np.load(history.folder / f"{export['name']}.npz") as file:
                wronged = np.setdiff1d(wronged, file["rows"])
    if len(wronged):
        yield "repeats", add["began"], f"{add['run']} claims to have ignored the rows {wronged[:4]}"


def _check_writes(history: History, trouble: Trouble) -> Timed:
    of = history.events
    for write in of["add"] + of["set"] + of["set failed"]:
        at, error = write["began"], write.get("error", "")
        if write.get("position", math.inf) < history.position_by(at):
            yield "positions", at, f"position {write['position']} came after {history.position_by(at)}"
        if write["kind"] == "add" and "ignored" in write:
            yield from _check_repeats(history, write)
        slow = write["kind"] == "add" and write["ended"] - at > 2
        own_fault = "rollback target" in error or (
            write["kind"] == "set failed" and error.startswith(("DEADLINE", "exit -9"))
        )
        if (slow or (error and not own_fault)) and not trouble.any_fault(at - 10, write["ended"]):
            yield (
                DELAY if slow or "DEADLINE" in error else LEAD,
                at,
                f"{write['kind']} after {write['ended'] - at:.1f} s: {error}",
            )
    for change in of["takedown"] + of["set"]:
        if change["ended"] - change["began"] < _FENCE:
            yield "fence", change["began"], f"a {change['kind']} was acknowledged too soon"


def check_commands(history: History, trouble: Trouble, draws: list[Draw]) -> Timed:
    of = history.events
    first_answers = {draw.generation: draw.received for draw in reversed(draws)}
    rolls = [roll for roll in of["roll"] if not (_is_retry(history, roll) or history.joins_retreat(roll))]
    for roll in rolls:
        yield from _check_report(history, roll)
        if roll["generation"] in history.canaries:
            yield from _check_canary(history, roll)
        if roll["generation"] in first_answers:
            yield from _check_commit(history, roll, first_answers[roll["generation"]])
        if roll["verb"] == "publish" and roll["generation"] in first_answers:
            yield from _check_gap(history, roll, first_answers[roll["generation"]])
    for one, later in itertools.combinations([roll for roll in rolls if roll["generation"]], 2):
        reused = later["generation"] == one["generation"]
        if reused or (one["ended"] < later["began"] and later["generation"] < one["generation"]):
            yield "ids-grow", later["began"], f"generation {later['generation']} after {one['generation']}"
    files: dict[int, list[str]] = {}
    for status in of["status"]:
        for number, _, *shown in status["history"]:
            if files.setdefault(number, shown) != shown:
                yield (
                    "ids-grow",
                    status["began"],
                    f"generation {number} was {files[number]}, and is now {shown}",
                )
    yield from _check_writes(history, trouble)
    versions = np.array([(d.sent, d.received, d.version) for d in draws if d.version >= 0]).reshape(-1, 3)
    for change in of["takedown"]:
        before = versions[versions[:, 1] < change["began"], 2].max(initial=-1)
        if (after := versions[versions[:, 0] > change["ended"], 2].min(initial=math.inf)) <= before:
            yield (
                "currency",
                change["ended"],
                f"takedown_version {after} after a change, and {before} before it",
            )
        if after < change.get("version", 0):
            yield (
                "currency",
                change["ended"],
                f"takedown_version {after} after TakeDown's {change['version']}",
            )
    for repair in of["repair"]:
        if repair["verb"] == "items" and not repair["code"] and "needs no repair" not in repair["text"]:
            yield LEAD, repair["began"], f"`items repair` of a whole log said {repair['text']}"
    for event in of["missing"]:
        yield from _check_missing(history, event)
    for event in of["unattended"]:
        if not event["decided"]:
            yield "bakes", event["began"], f"the controller never ended canary {event['generation']}"
    for event in of["listed"]:
        if event["differences"]:
            yield "takedowns", event["began"], "the list is not what was acknowledged"
    for event in of["broken"]:
        yield event["promise"], event["began"], event["text"]
