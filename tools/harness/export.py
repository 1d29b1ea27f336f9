"""A training export on disk, and the indexes built from it."""

import json
import shutil
import subprocess
import sys
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import Any

import numpy as np

from harness.program import ROOT, genpin

LARGE = 10_000_000  # items; a larger reference export is float16


@dataclass(frozen=True)
class Export:
    """A directory in the layout that make_export.py writes."""

    directory: Path

    @property
    def tower(self) -> Path:
        return self.directory / "tower.onnx"

    @property
    def vectors(self) -> Path:
        return self.directory / "item_vectors.npy"

    @property
    def ids(self) -> Path:
        return self.directory / "item_ids.npy"

    @property
    def histories(self) -> Path:
        return self.directory / "histories.jsonl"

    @property
    def requests(self) -> Path:
        return self.directory / "requests.jsonl"

    @property
    def attributes(self) -> Path:
        """Not every export has them."""
        return self.directory / "attributes.parquet"

    @property
    def filtered_requests(self) -> Path:
        return self.directory / "filtered_requests.jsonl"

    @property
    def training_run(self) -> str:
        return (self.directory / "training_run.txt").read_text().strip()

    @property
    def flags(self) -> list[str]:
        """What `publish` must be told about it."""
        path = self.directory / "publish_flags.txt"
        return path.read_text().split() if path.exists() else []

    @property
    def load_flags(self) -> list[str]:
        """What `load` must be told about its requests."""
        return []

    def rows_of(self, ids: np.ndarray) -> np.ndarray:
        known = np.load(self.ids).astype(np.int64)
        order = np.argsort(known)
        rows = order[np.searchsorted(known, ids, sorter=order)]
        assert np.array_equal(known[rows], ids)
        return np.asarray(rows)

    def first_requests(self, count: int) -> list[dict[str, Any]]:
        with self.requests.open() as lines:
            return [json.loads(line) for line in islice(lines, count)]

    def unsealed_copy(self, directory: Path) -> "Export":
        """One whose files may be altered or mixed with others."""
        seal = shutil.ignore_patterns("*.seal.json", "*.tags.npy", "tower.vectors.json", "checkpoint")
        return Export(shutil.copytree(self.directory, directory, ignore=seal))

    def build_index(self, shards: int, out: Path, *flags: object) -> Path:
        inputs = ["--vectors", self.vectors, "--ids", self.ids, "--training-run", self.training_run]
        if self.attributes.exists():
            inputs += ["--attributes", self.attributes]
        genpin("index", "build", *inputs, "--shards", shards, "--out", out, *flags, timeout=3600)
        return out


def partition_flags(attribute: str) -> list[str]:
    """For `index build`. Releases up to 0.7.0 have no such flag."""
    knows = attribute and "--partition-by" in genpin("index", "build", "--help").stdout
    return ["--partition-by", attribute] if knows else []


def reference_directory(
    cache: Path,
    items: int,
    generation: int = 1,
    seed: int = 0,
    requests: int = 200_000,
    attributes: bool = False,
) -> Path:
    """Where `reference_export` keeps an export. It appears only when it is whole."""
    kind = "attributed" if attributes else "sealed"
    return cache / f"{kind}-items{items}-seed{seed}-generation{generation}-requests{requests}"


def reference_export(
    cache: Path,
    items: int,
    generation: int = 1,
    seed: int = 0,
    requests: int = 200_000,
    attributes: bool = False,
) -> Export:
    """The reference workload, which is generated under `cache` unless it is there already."""
    directory = reference_directory(cache, items, generation, seed, requests, attributes)
    if not directory.exists():
        unfinished = directory.with_suffix(".unfinished")
        sizes = [f"--items={items}", f"--generation={generation}", f"--seed={seed}", f"--requests={requests}"]
        sizes += ["--attributes"] * attributes + ["--float16"] * (items > LARGE)
        subprocess.run([sys.executable, ROOT / "tools/make_export.py", unfinished, *sizes], check=True)
        unfinished.rename(directory)
    return Export(directory)
