"""The feed workload's files. Each is made once from the seed, and kept."""

import json
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path

import numpy as np

from harness.attribute_workload import NOW
from harness.export import Export, reference_export
from harness.feed.items import read_items
from harness.feed.uploads import Uploads, upload_times, write_uploads
from harness.feed.users import MOST_LISTED, Users, plan_lines
from harness.forks import in_new_process
from make_export import Catalog, training_run

GENERATIONS = 1, 2
LINES = 10_000
PLAIN_REQUESTS = 2048  # of the exports themselves, for comparisons


@dataclass(frozen=True)
class FeedExport(Export):
    """An export whose users are the feed's."""

    users: Path

    @property
    def histories(self) -> Path:
        return self.users / "histories.jsonl"

    @property
    def requests(self) -> Path:
        return self.users / "requests.jsonl"

    @property
    def load_flags(self) -> list[str]:
        return ["--vary"]


@dataclass(frozen=True)
class Feed:
    cache: Path
    items: int
    seed: int
    lines: int = LINES  # of the file of requests
    aged_s: int = 0  # A run begins after so many seconds' writes.
    held: tuple[int, ...] = GENERATIONS  # whose exports this machine has; making the requests takes all

    @cached_property
    def catalog(self) -> Catalog:
        return Catalog(self.items, self.seed)

    @cached_property
    def plain_exports(self) -> list[Export]:
        def make(generation: int) -> Export:
            return reference_export(self.cache, self.items, generation, self.seed, PLAIN_REQUESTS, True)

        with ThreadPoolExecutor() as pool:
            return list(pool.map(make, self.held))

    @cached_property
    def exports(self) -> list[Export]:
        users = self._kept(f"lines{self.lines}", lambda out: in_new_process(_write_users, self, out))
        if self.aged_s:
            users = self._kept(f"{users.name}-aged{self.aged_s}", partial(_write_aged, self, users))
        return [FeedExport(export.directory, users) for export in self.plain_exports]

    @property
    def requests(self) -> Path:
        return self.exports[0].requests

    @cached_property
    def plan(self) -> np.ndarray:
        """A users.LINE for each line of the requests."""
        return np.asarray(np.load(self.requests.with_name("plan.npy")))

    @property
    def kinds(self) -> np.ndarray:
        """A name for each line of the requests."""
        bloom = np.where(self.plan["seen"] > MOST_LISTED, " with a Bloom filter", "")
        return np.asarray(np.char.add(self.plan["kind"], np.where(self.plan["kind"] == "main", bloom, "")))

    @cached_property
    def attributes(self) -> np.ndarray:
        """An items.ITEM for each row of the exports."""
        kept = self._kept("items", lambda out: np.save(out / "items.npy", read_items(self.plain_exports[0])))
        return np.asarray(np.load(kept / "items.npy", mmap_mode="r"))

    def uploads(self, seconds: int) -> Uploads:
        """Those of the first so many seconds."""
        export = self.plain_exports[0]
        kept = self._kept(
            f"uploads{seconds}", lambda out: write_uploads(out, self.catalog, export, GENERATIONS, seconds)
        )
        return Uploads(kept, [training_run(self.seed, generation) for generation in GENERATIONS])

    def _kept(self, name: str, fill: Callable[[Path], None]) -> Path:
        """A directory that appears only when it is whole."""
        directory = self.cache / f"feed-items{self.items}-seed{self.seed}" / name
        if not directory.exists():
            unfinished = directory.with_suffix(".unfinished")
            shutil.rmtree(unfinished, ignore_errors=True)
            unfinished.mkdir(parents=True)
            fill(unfinished)
            unfinished.rename(directory)
        return directory


def _write_users(feed: Feed, out: Path) -> None:
    if feed.held != GENERATIONS:
        raise FileNotFoundError(f"copy {out.with_suffix('')} from a machine that has run bench/feed.py")
    export, users = FeedExport(out, out), Users(feed.catalog, feed.plain_exports, feed.attributes)
    plan = plan_lines(feed.lines, np.random.default_rng([feed.seed, 10]))
    np.save(out / "plan.npy", plan)
    with export.requests.open("w") as requests:
        requests.writelines(users.requests(plan))
    # `publish` tunes by other people than those who then ask.
    rng = np.random.default_rng([feed.seed, 11])
    with export.histories.open("w") as histories:
        for views in rng.permutation(plan["views"]).tolist():
            print(json.dumps(users.history(rng, views), separators=(",", ":")), file=histories)


def _write_aged(feed: Feed, users: Path, out: Path) -> None:
    """Requests for the newest videos move their bound past the uploads, and pass as many as before."""
    shutil.copytree(users, out, ignore=shutil.ignore_patterns("requests.*"), dirs_exist_ok=True)
    catalog = np.sort(feed.attributes["uploaded"])
    times = np.concatenate([catalog, NOW + upload_times(feed.items, feed.aged_s).astype(np.int64)])
    with FeedExport(users, users).requests.open() as lines, FeedExport(out, out).requests.open("w") as aged:
        for kind, request in zip(np.load(users / "plan.npy")["kind"], map(json.loads, lines)):
            if kind == "fresh":
                (bound,) = (each for each in request["filter"] if each["attribute"] == "uploaded")
                bound["min"] = int(times[np.searchsorted(catalog, bound["min"]) - len(catalog)])
            print(json.dumps(request, separators=(",", ":")), file=aged)
