"""What the operator did to a cluster and when. The checker holds responses against it."""

import json
from copy import copy
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Literal

# acknowledged: the command returned on the acknowledgement.
# staged: it returned earlier (--no-wait), and the generation may be served.
# canary: it returned when the generation had its share of routing keys.
# retreated: it failed, since the generation was a canary and has been withdrawn.
# refused: it failed, or its generation was aborted or superseded, so that may never be served.
# unknown: it was killed or lost touch with the cluster, and may have staged a generation.
Outcome = Literal["acknowledged", "staged", "canary", "retreated", "refused", "unknown"]


@dataclass
class Publication:
    """One run of `publish`, `promote` or `rollback`, or a retreat. Times are Unix nanoseconds."""

    export: str
    index: str
    started_ns: int
    ended_ns: int
    outcome: Outcome
    generation: int | None = None
    canary_percent: float = 0
    bake_seconds: float = 0
    model: str = "default"


@dataclass
class Takedown:
    """One run of `takedown add` or `takedown remove`. Unless it succeeded, it ends at the largest int64."""

    action: Literal["add", "remove"]
    ids: list[int]
    started_ns: int
    ended_ns: int


@dataclass
class Addition:
    """One `items add`, or one call that adds, of these ids of an export. It has no position if it failed."""

    training_run: str
    export: str
    ids: list[int]
    started_ns: int
    position: int | None = None
    attributes: str = ""  # the Parquet file of theirs


@dataclass
class AttributeChange:
    """One `items set`, likewise."""

    attributes: str
    started_ns: int
    ended_ns: int = 0
    position: int | None = None


@dataclass
class Route:
    """One successful run of `route set`."""

    name: str
    percent: dict[str, float]
    started_ns: int
    ended_ns: int


@dataclass
class Timeline:
    publications: list[Publication] = field(default_factory=list)
    takedowns: list[Takedown] = field(default_factory=list)
    additions: list[Addition] = field(default_factory=list)
    changes: list[AttributeChange] = field(default_factory=list)
    routes: list[Route] = field(default_factory=list)

    def write(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self), indent=1))

    @staticmethod
    def read(path: Path) -> "Timeline":
        data = json.loads(path.read_text())
        return Timeline(
            [Publication(**entry) for entry in data["publications"]],
            [Takedown(**entry) for entry in data.get("takedowns", [])],
            [Addition(**entry) for entry in data.get("additions", [])],
            [AttributeChange(**entry) for entry in data.get("changes", [])],
            [Route(**entry) for entry in data.get("routes", [])],
        )

    def snapshot(self) -> "Timeline":
        """A copy that writers who are still at work leave alone."""
        return Timeline(**{name: list(map(copy, entries.copy())) for name, entries in vars(self).items()})

    def of(self, model: str) -> list[Publication]:
        return [one for one in self.publications if one.model == model]

    def stable_beside(self, canary: int) -> Publication:
        model = next(one.model for one in self.publications if one.generation == canary)
        earlier = (one for one in self.of(model) if one.outcome in ("acknowledged", "staged"))
        return max(
            (one for one in earlier if (one.generation or 0) < canary), key=lambda one: one.generation or 0
        )

    def add_retreat(self, canary: int, generation: int, acknowledged_ns: int) -> None:
        """One that the controller has made by itself."""
        stable = self.stable_beside(canary)
        began = min(one.started_ns for one in self.publications if one.generation == canary)
        self.publications.append(
            Publication(
                stable.export,
                stable.index,
                began,
                acknowledged_ns,
                "acknowledged",
                generation,
                model=stable.model,
            )
        )

    def publication(self, generation: int) -> Publication | None:
        return next((entry for entry in self.publications if entry.generation == generation), None)
