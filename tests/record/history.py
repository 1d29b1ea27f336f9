"""What operators and writers did and were told, and so what an answer of some moment may and must hold."""

import bisect
import functools
import itertools
import math
import re
from collections import defaultdict
from pathlib import Path

import numpy as np
from attributes import Columns
from events import Event
from hashes import Array, in_bloom
from reference import Generation
from training import Run
from world import World


def flag(roll: Event, name: str) -> str:
    return next((word.partition("=")[2] or word for word in roll["flags"] if word.startswith(name)), "")


class Steps:
    """Changes of which each began only once the last was acknowledged."""

    def __init__(self, changes: list[Event]) -> None:
        self.changes = changes
        self._began, self._ended = ([change[key] for change in changes] for key in ("began", "ended"))
        self._positions = [change.get("position", math.inf) for change in changes]

    def bounds(self, since: float, until: float, position: int = 0) -> tuple[int, int]:
        """How many bind from `since` on, and how many may show by `until`."""
        least = max(bisect.bisect(self._ended, since), bisect.bisect(self._positions, position))
        return least, max(least, bisect.bisect(self._began, until))


class History:
    def __init__(self, folder: Path, of: dict[str, list[Event]], world: World) -> None:
        self.folder, self.events, self.world = folder, of, world
        self._exports = {export["name"]: export for export in of["export"]}
        # Each generation's first command. With --if-serving, a later one for the same files names it too.
        makers = [roll for roll in of["roll"] if roll["generation"] and not self.joins_retreat(roll)]
        self.rolls = {roll["generation"]: roll for roll in reversed(makers)}
        self.canaries = {number: roll for number, roll in self.rolls.items() if flag(roll, "--canary")}
        self.export_of = self._find_exports()
        self.dead = {number for number, roll in self.rolls.items() if roll["outcome"] == "refused"}
        aborts = "".join(abort["text"] for abort in of["abort"] if not abort["code"])
        self.dead |= set(map(int, re.findall(r"Generation (\d+) is aborted", aborts)))
        self._acknowledgements = self._find_acknowledgements()
        self.takedowns = self._by_group("takedown", len(world.takedown_groups))
        self.changes = self._by_group("set", len(world.change_groups))
        self.leases = Steps(of["lease"])
        self.routes = {
            name: Steps([e for e in of["route"] if e["name"] == name]) for name in ("split", "feed")
        }
        self.takedown_group = np.full(world.size, len(world.takedown_groups), np.int8)
        for group, rows in enumerate(world.takedown_groups):
            self.takedown_group[rows] = group
        writes = [write for write in of["add"] + of["set"] if "position" in write]
        self._writes = np.array([[write[key] for write in writes] for key in ("began", "ended", "position")])
        self._run = functools.lru_cache(8)(functools.partial(Run, world))
        self._load = functools.lru_cache(8)(self._load_export)
        self._values = functools.lru_cache(32)(world.values_after)
        self.canary_seen = functools.cache(self._canary_seen)
        self.staged_until = functools.cache(self._staged_until)
        self.seen = functools.cache(lambda number: in_bloom(world.seen[number], world.ids))

    def joins_retreat(self, roll: Event) -> bool:
        """A rollback names the id that the controller has already given to the same retreat."""
        return roll["verb"] == "rollback" and any(
            (new[0], new[2], old[1]) == (roll["generation"], roll["run"], "retreated")
            for status in self.events["status"]
            if status["model"] == roll["model"] and status["began"] < roll["began"]
            for new, old in itertools.pairwise(status["history"][:2])
        )

    def _by_group(self, kind: str, groups: int) -> list[Steps]:
        return [Steps([e for e in self.events[kind] if e["group"] == group]) for group in range(groups)]

    def _find_exports(self) -> dict[int, Event]:
        """By the command that made each generation. `status` counts only for those that none named."""
        shown = {entry[0]: entry[2:] for status in self.events["status"] for entry in status["history"]}
        model_of = {
            entry[0]: status["model"] for status in self.events["status"] for entry in status["history"]
        }
        found: dict[int, Event] = {}
        for number in sorted({*self.rolls, *shown}):
            roll = self.rolls.get(number, {})
            if "export" in roll:
                found[number] = self._exports[roll["export"]]
            elif roll.get("to") in found:
                found[number] = found[roll["to"]]
            elif number in shown:
                alike = [export for other, export in found.items() if shown.get(other) == shown[number]]
                of_run = [export for export in self._exports.values() if export["run"] == shown[number][0]]
                found[number] = next(one for one in alike + of_run if one["model"] == model_of[number])
        return found

    def _find_acknowledgements(self) -> dict[str, list[tuple[float, int]]]:
        told = [(e, e["generation"]) for e in self.events["roll"] if e["outcome"] == "acknowledged"]
        told += [(e, e["generation"] + 1) for e in self.events["roll"] if e["outcome"] == "retreated"]
        told += [(e, e["generation"]) for e in self.events["promote"] if e.get("code") == 0]
        told += [(e, e["acknowledged"] or 0) for e in self.events["status"]]
        rising: dict[str, list[tuple[float, int]]] = defaultdict(lambda: [(-math.inf, 0)])
        for event, number in sorted(told, key=lambda pair: pair[0]["ended"]):
            if number > rising[event["model"]][-1][1]:
                rising[event["model"]].append((event["ended"], number))
        return rising

    def _load_export(self, name: str) -> Generation:
        export = self._exports[name]
        return Generation(self.folder, export, self._run(export["run"]), self.events["add"])

    def generation(self, number: int) -> Generation:
        return self._load(self.export_of[number]["name"])

    def floor(self, model: str, at: float) -> int:
        rising = self._acknowledgements[model]
        return rising[bisect.bisect(rising, (at, math.inf)) - 1][1]

    def lease_ends(self, sent: float, received: float) -> tuple[float, float]:
        """The earliest and the latest end of the leases that may be in force."""
        least, most = self.leases.bounds(sent, received)
        ends = [{"first": math.inf, "until": math.inf}, *self.leases.changes][least : most + 1]
        return min(one["first"] for one in ends), max(one["until"] for one in ends)

    def position_by(self, at: float) -> float:
        """The item log had come at least so far."""
        _, ended, positions = self._writes
        return float(positions[ended < at].max(initial=0))

    def position_before(self, at: float) -> float:
        """It had come no further than this, since a write that began later got the next position."""
        began, _, positions = self._writes
        return float(positions[began > at].min(initial=math.inf) - 1)

    def models(self, name: str, sent: float, received: float, keyed: bool) -> set[str]:
        """Those that may answer a request for this model or route."""
        if name not in self.routes:
            return {name or "default"}
        least, most = self.routes[name].bounds(sent, received)
        in_force = [change["shares"] for change in self.routes[name].changes[least - 1 : most]]
        return {m for shares in in_force for m in shares if keyed or shares[m] == max(shares.values())}

    def possible(self, models: set[str], sent: float, received: float) -> list[int]:
        """The generations that may have met a request. A retreat repeats the files of one of these."""
        return [
            number
            for number, export in self.export_of.items()
            if export["model"] in models and number not in self.dead
            if number >= self.floor(export["model"], sent)
            if self.rolls[max(earlier for earlier in self.rolls if earlier <= number)]["began"] < received
        ]

    def taken_down(self, sent: float, received: float, fenced: float) -> tuple[Array, Array]:
        """Which groups an answer must not hold, and which it owes. The last is of all other items."""
        down, up = [], []
        for steps in self.takedowns:
            least, most = steps.bounds(sent, received)
            down.append(most % 2 == 1 and steps.bounds(fenced, received)[0] == most)
            up.append(most % 2 == 0 and least == most)
        return np.array([*down, False]), np.array([*up, True])

    def listed(self, version: int, received: float) -> list[int]:
        """The groups that this version of the takedown list has, by what `TakeDown` has replied."""
        last = (steps.changes[: steps.bounds(received, received)[1]][-1:] for steps in self.takedowns)
        return [e["group"] for one in last for e in one if e.get("version", math.inf) <= version]

    def values(self, fenced: float, received: float, position: int) -> list[Columns]:
        """An answer may go by any of these, item by item."""
        bounds = [steps.bounds(fenced, received, position) for steps in self.changes]
        return [
            self._values(tuple(min(least + step, most) for least, most in bounds))
            for step in range(1 + max(most - least for least, most in bounds))
        ]

    def _staged_until(self, number: int) -> float:
        """When `status` last showed that it answered nobody yet, before etcd was next set back."""
        began = self.rolls[max(earlier for earlier in self.rolls if earlier <= number)]["began"]
        lost = min((e["began"] for e in self.events["etcd lost"] if e["ended"] > began), default=math.inf)
        shown = (s for s in self.events["status"] if s["staged"] == number and not s["canary"])
        return float(max((s["began"] for s in shown if s["ended"] < lost), default=-math.inf))

    def _canary_seen(self, number: int, state: str) -> tuple[float, float]:
        """From when to when `status` showed the canary in that state, until etcd was set back."""
        shown = [s for s in self.events["status"] if s["canary"] and s["canary"]["generation"] == number]
        shown = [status for status in shown if status["canary"]["state"] == state]
        if not shown:
            return math.inf, -math.inf
        losses = [loss["began"] for loss in self.events["etcd lost"] if loss["began"] > shown[0]["began"]]
        return shown[0]["ended"], max(s["began"] for s in shown if s["began"] < min(losses, default=math.inf))
