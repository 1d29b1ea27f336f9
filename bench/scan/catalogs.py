"""The benchmark's catalogs, their users' vectors and their indexes. Each is made once, and kept."""

import json
import re
import subprocess
import sys
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

import numpy as np
import onnxruntime

from hard_cases import CASES
from harness.export import LARGE, Export
from harness.feed.workload import PLAIN_REQUESTS, Feed
from harness.selection_workload import requests_of

ROOT = Path(__file__).resolve().parents[2]
HARD = [name for name in CASES if name != "tiny"]
SHARDS = 64
SLICE = 16  # of the shards, for a large catalog


@dataclass(frozen=True)
class Catalog:
    name: str  # a hard case, or the millions of items of the reference workload, as in 40m
    seed: int
    data: Path
    requests: int
    feed: Feed | None = None  # whose first export it is

    @property
    def directory(self) -> Path:
        return self.data / f"{self.name}-{self.seed}{f'-feed{self.feed.lines}' if self.feed else ''}"

    @property
    def export(self) -> Export:
        return self.feed.plain_exports[0] if self.feed else Export(self.directory / "export")

    @property
    def reference_items(self) -> int:
        millions = re.fullmatch(r"([\d.]+)m", self.name)
        return round(1e6 * float(millions[1])) if millions else 0

    @property
    def large(self) -> bool:
        return self.reference_items > LARGE

    def make(self) -> None:
        if (self.directory / "exclusions.i64").exists():
            return
        self.directory.mkdir(parents=True, exist_ok=True)
        if not self.export.requests.exists():
            command: list[object] = [ROOT / "tools/hard_cases.py", self.name]
            if self.reference_items:
                command = [ROOT / "tools/make_export.py", "--items", self.reference_items]
                command += ["--float16"] if self.large else []
            command += [self.export.directory, "--seed", self.seed, "--requests", self.requests]
            subprocess.run([sys.executable, *map(str, command)], check=True)
        self._embed(self.export.histories, self.directory / "histories.f32")
        self._embed_requests(self.export.requests, self.directory)

    def of_kind(self, kind: str) -> Path:
        """Returns a directory from which scan_lab takes the requests, with that kind of selection."""
        if kind == "plain" or self.feed is None:
            return self.directory
        directory = self.directory / kind
        if not (directory / "exclusions.i64").exists():
            directory.mkdir(exist_ok=True)
            requests = requests_of(kind, self.feed, PLAIN_REQUESTS)
            (directory / "requests.jsonl").write_text("".join(json.dumps(each) + "\n" for each in requests))
            self._embed(self.feed.exports[0].histories, directory / "histories.f32")
            self._embed_requests(directory / "requests.jsonl", directory)
        return directory

    def _embed_requests(self, source: Path, directory: Path) -> None:
        self._embed(source, directory / "requests.f32").tofile(directory / "exclusions.i64")

    def _embed(self, source: Path, out: Path) -> np.ndarray:
        """Writes the users' vectors. Returns each one's number of exclusions, followed by them."""
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 1
        tower = onnxruntime.InferenceSession(self.export.tower, options)
        vectors, exclusions = [], []
        with source.open() as lines:
            for request in map(json.loads, islice(lines, self.requests)):
                ids = np.array([request["item_ids"] or [0]], np.int64)
                weights = request["weights"] or [float(bool(request["item_ids"]))] * ids.size
                inputs = {"item_ids": ids, "weights": np.array([weights], np.float32)}
                vectors.append(tower.run(None, inputs)[0][0])
                excluded = request.get("exclude_item_ids", [])
                exclusions += [len(excluded), *excluded]
        np.nan_to_num(np.array(vectors, np.float32)).tofile(out)
        return np.array(exclusions, np.int64)

    def build_index(self, genpin: Path, out: Path, kept_shards: int, flags: list[str]) -> None:
        sources: list[object] = ["--vectors", self.export.vectors, "--ids", self.export.ids]
        sources += ["--attributes", self.export.attributes] if self.feed else []
        command = [genpin, "index", "build", *sources, "--training-run", self.export.training_run]
        subprocess.run(
            list(map(str, [*command, "--shards", SHARDS, "--out", out, *flags])), check=True, stdout=2
        )
        for unused in sorted(out.glob("shard-*.bin"))[kept_shards:]:
            unused.unlink()
