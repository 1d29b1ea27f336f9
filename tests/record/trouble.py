"""Which faults there were at some time, for telling refusals and gaps that have a cause from the others."""

import bisect
import functools
import math
from collections import defaultdict

from events import Event
from lab import CONTROLLERS, ETCD, GATEWAYS, STORE

_DIALLING = 3  # seconds in which a gateway may not yet have found a replica that is back
_FETCHING_ALONE = 20  # A node waits 12 s for its turn before it reads the store by itself.
Spans = list[list[float]]


def _meets(spans: Spans, since: float, until: float) -> bool:
    return any(began <= until and ended >= since for began, ended in spans)


class Trouble:
    def __init__(self, of: dict[str, list[Event]]) -> None:
        self._outages: dict[str, Spans] = {}
        self._cuts: dict[frozenset[str], Spans] = defaultdict(list)
        for event in sorted(of["up"] + of["down"], key=lambda event: event["began"]):
            spans = self._outages.setdefault(event["node"], [[-math.inf, math.inf]])
            if event["kind"] == "down":
                spans.append([event["began"], math.inf])
            else:
                spans[-1][1] = event["began"]
        for cut in of["cut"]:
            for pair in set(map(frozenset, cut["pairs"])):
                self._cuts[pair].append([cut["began"], cut["ended"]])
        self._strains = {
            gateway: [[e["began"], e["ended"] + 2] for e in of["strain"] if gateway in ("", *e["names"])]
            for gateway in ("", *GATEWAYS)
        }
        self._etcd_losses = [[loss["began"], loss["ended"]] for loss in of["etcd lost"]]
        self._stalls = [[stall["ended"] - stall["seconds"], stall["ended"]] for stall in of["stall"]]
        self._towers = [strain for strain in of["strain"] if len(strain["names"]) == 1]
        self._starts = [(up["node"], up["began"]) for up in of["up"] if not up.get("resumed")]
        self._scenes, self._cpu = of["scene"], of["cpu"]
        # A replica that has yet to join, or that was drained, has not failed.
        outages = [span for name, spans in self._outages.items() if name[0] == "r" for span in spans]
        self._replica_faults = [span for span in outages if math.isfinite(span[1] - span[0])]
        self._replica_faults += [
            [cut["began"], cut["ended"]]
            for cut in of["cut"]
            if any("r" in (a[0], b[0]) for a, b in cut["pairs"])
        ]
        self.healthy_shards = functools.cache(self._healthy_shards)
        self._statuses: dict[str, list[Event]] = defaultdict(list)
        for status in of["status"]:
            self._statuses[status["model"]].append(status)

    def scene(self, at: float) -> str:
        begun = [scene for scene in self._scenes if scene["began"] <= at]
        return (
            f"{'in' if at < begun[-1]['ended'] else 'after'} {begun[-1]['name']}" if begun else "at the start"
        )

    def busy(self, since: float, until: float) -> float:
        """The highest percentage of the cores that was in use."""
        return float(max((e["busy"] for e in self._cpu if since < e["began"] < until + 1), default=math.nan))

    def out(self, node: str, since: float, until: float) -> bool:
        return _meets(self._outages[node], since, until)

    def apart(self, node: str, other: str, since: float, until: float) -> bool:
        return self.out(other, since, until) or _meets(self._cuts[frozenset((node, other))], since, until)

    def apart_since(self, node: str, other: str, since: float, until: float) -> float:
        """When the first separation of that time began."""
        spans = self._outages[other] + self._cuts[frozenset((node, other))]
        return min((span[0] for span in spans if _meets([span], since, until)), default=math.inf)

    def fetches_alone(self, gateway: str, at: float) -> bool:
        """It has started, and no controller could give it a turn at the store."""
        span = at - _FETCHING_ALONE, at
        return self.out(gateway, *span) and any(
            self.out(name, *span) or self.lacks_etcd(name, *span) for name in CONTROLLERS
        )

    def strained(self, since: float, until: float, gateway: str = "") -> bool:
        """By an overload, by the loss of towers, or because the machine itself was starved."""
        return _meets(self._strains[gateway], since, until) or _meets(self._stalls, since - 0.5, until)

    def lacks_etcd(self, node: str, since: float, until: float) -> bool:
        pairs = [(node, member) for member in ETCD] + list(zip(ETCD, ETCD[1:] + ETCD[:1]))
        return _meets(self._etcd_losses, since, until) or any(
            self.apart(*pair, since, until) for pair in pairs
        )

    def may_lack_canary(self, gateway: str, at: float) -> bool:
        """It has just lost towers, or has started without etcd and may still be waiting for the files."""
        if any(
            loss["names"] == [gateway] and loss["began"] - 1 < at < loss["ended"] + 5 for loss in self._towers
        ):
            return True
        start = max(began for name, began in self._starts if name == gateway and began < at + 1)
        return at < start + _FETCHING_ALONE and self.lacks_etcd(gateway, max(start, at - 4), at)

    def without_etcd_since(self, gateway: str, since: float, at: float) -> bool:
        """Allows it some seconds to find etcd again."""
        return all(self.lacks_etcd(gateway, t - 5, t) for t in range(math.ceil(since), math.ceil(at) + 1))

    def replicas_failed(self, since: float, until: float) -> bool:
        return _meets(self._replica_faults, since, until)

    def any_fault(self, since: float, until: float) -> bool:
        scenes = [[scene["began"], scene["ended"]] for scene in self._scenes if scene["name"] != "nothing"]
        return (
            _meets(scenes, since, until) or self.strained(since, until) or self.replicas_failed(since, until)
        )

    def _around(self, model: str, since: float, until: float) -> list[Event]:
        """The statuses from before that time until after it, or none."""
        statuses = self._statuses[model]
        first, last = (bisect.bisect(statuses, at, key=lambda s: s["began"]) for at in (since, until + 2))
        return statuses[first - 1 : last + 1] if first and last < len(statuses) else []

    def copies(
        self, gateway: str, model: str, number: int, sent: float, received: float
    ) -> dict[str, set[int]]:
        """The replicas that were in the gateway's reach all around a request, with their ready shards."""
        around = self._around(model, sent - _DIALLING, received)
        return {
            name: set.intersection(*(set(s["ready"].get(name, {}).get(str(number), [])) for s in around))
            for name in (around[0]["ready"] if around else [])
            if name in self._outages  # One that waits for its name is listed under another.
            if not self.apart(gateway, name, sent - _DIALLING, received)
        }

    def _healthy_shards(self, gateway: str, model: str, second: int, current: bool) -> dict[int, int]:
        """How many shards of each generation that served had a copy, or a `current` one."""
        around, span = self._around(model, second - _DIALLING, second + 2), (second - 8, second + 2)
        numbers = {s["serving"] for s in around} | {s["canary"]["generation"] for s in around if s["canary"]}
        healthy = {}
        for number in numbers - {None}:
            copies = self.copies(gateway, model, number, second, second + 2)
            level = [
                name
                for name in copies
                if not (current and (self.lacks_etcd(name, *span) or self.apart(name, STORE, *span)))
            ]
            healthy[number] = len({shard for name in level for shard in copies[name]})
        return healthy
