"""Catalogs and user vectors for outcomes.py."""

import json
import lzma
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from numpy.random import Generator

import hard_cases
from harness.export import Export
from harness.program import ROOT
from harness.record import Request
from harness.reference import Tower

SAMPLE_USERS = 4_000
DIM = 64  # of the trained models


@dataclass
class Workload:
    items: np.ndarray
    sample: np.ndarray  # the users that the search is fitted to
    users: np.ndarray


def reference(items: int, seed: int, users: int) -> Workload:
    with TemporaryDirectory() as directory:
        flags = [f"--items={items}", f"--seed={seed}", f"--requests={SAMPLE_USERS + users}"]
        subprocess.run([sys.executable, ROOT / "tools/make_export.py", directory, *flags], check=True)
        export = Export(Path(directory))
        tower = Tower(export.tower)
        with export.requests.open() as lines:
            vectors = np.stack([tower.embed(Request.from_json(json.loads(line))) for line in lines])
        return Workload(np.load(export.vectors), vectors[:SAMPLE_USERS], vectors[SAMPLE_USERS:])


def hard_case(name: str, items: int, seed: int, users: int) -> Workload:
    rng = np.random.default_rng(seed)
    case = hard_cases.CASES[name][0](rng, items)
    tastes = case.vectors if case.tastes is None else case.tastes
    rows = np.arange(items)

    def user(live: bool) -> np.ndarray:
        drawn = hard_cases.draw_request(rng, rows, (live and case.live_viewer) or case.viewer)
        request = Request.from_json(case.disturb(rng, drawn) if live and case.disturb else drawn)
        return np.asarray(request.weights @ tastes[request.item_ids % items])

    sample = np.stack([user(live=False) for _ in range(SAMPLE_USERS)])
    return Workload(case.vectors, sample, np.stack([user(live=True) for _ in range(users)]))


class Log:
    """A text file, plain or .xz, with a line for each user: `user item item ...`."""

    WINDOW = 12

    def __init__(self, path: Path) -> None:
        text = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
        histories = [history for line in text.splitlines() if len(history := line.split()[1:]) > 1]
        names, self.events = np.unique(np.concatenate(histories), return_inverse=True)
        self.items = len(names)
        lengths = np.array(list(map(len, histories)))
        self.user = np.repeat(np.arange(len(lengths)), lengths)
        self.first = (np.cumsum(lengths) - lengths)[self.user]

    def draw(self, rng: Generator, count: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Random events' items, and the items before each with weights that add up to 1."""
        event = rng.integers(len(self.events), size=4 * count + 100)
        event = event[event > self.first[event]][:count]
        before = event[:, None] - np.arange(1, self.WINDOW + 1)
        weights = (before >= self.first[event, None]) * rng.uniform(0.05, 1, before.shape)
        return self.events[event], self.events[before], (weights / weights.sum(1, keepdims=True)).astype("f4")


Model = Callable[
    [Log, Generator], tuple[np.ndarray, np.ndarray]
]  # item vectors, and what a view adds to a user


def two_tower(log: Log, rng: Generator) -> tuple[np.ndarray, np.ndarray]:
    """Predicts the next item by a softmax over the batch, with Adagrad."""
    batch = 512
    tables = 0.1 * hard_cases.normal(rng, 2, log.items, DIM)
    squares = np.full((2, log.items), 1e-3, np.float32)
    items, tastes = tables
    for _ in range(5 * len(log.events) // batch):
        target, history, weights = log.draw(rng, batch)
        users = np.einsum("bh,bhd->bd", weights, tastes[history])
        logits = users @ items[target].T
        chances = np.exp(logits - logits.max(1, keepdims=True))
        error = chances / chances.sum(1, keepdims=True) - np.eye(batch, dtype=np.float32)
        of_views = weights[:, :, None] * (error @ items[target])[:, None]
        gradients = (target, error.T @ users), (history[weights > 0], of_views[weights > 0])
        for table, square, (rows, gradient) in zip(tables, squares, gradients):
            np.add.at(square, rows, (gradient**2).mean(1))
            np.add.at(table, rows, -0.1 * gradient / np.sqrt(square[rows, None]))
    return items, tastes


def pure_svd(log: Log, rng: Generator) -> tuple[np.ndarray, np.ndarray]:
    """The top singular vectors of who watched what. Popular items get far longer vectors than the rest."""
    items = hard_cases.normal(rng, log.items, DIM)
    for _ in range(6):
        users = np.zeros((log.user[-1] + 1, DIM), np.float32)
        np.add.at(users, log.user, items[log.events])
        items[:] = 0
        np.add.at(items, log.events, users[log.user])
        items = np.linalg.qr(items)[0]
    return items, items


def trained(model: Model, path: Path, seed: int, users: int) -> Workload:
    """Live users have skipped a fifth of their views, which count against. The sample has no skips."""
    rng = np.random.default_rng(seed)
    log = Log(path)
    items, tastes = model(log, rng)
    _, history, weights = log.draw(rng, SAMPLE_USERS + users)
    weights[SAMPLE_USERS:] *= rng.choice([1, -0.5], (users, log.WINDOW), p=[0.8, 0.2])
    vectors = np.stack([shares @ tastes[rows] for shares, rows in zip(weights, history)])
    return Workload(items, vectors[:SAMPLE_USERS], vectors[SAMPLE_USERS:])
