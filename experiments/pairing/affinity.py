#!/usr/bin/env python3
"""How often a user's own item beats a random item, and an item that some user watched.

The wrong pairs are the export's own with the users' space turned at random.

Usage: affinity.py EXPORT...  (with tools/ on PYTHONPATH)
"""

import sys
from pathlib import Path

import numpy as np

from harness.export import Export
from harness.record import Request
from harness.reference import Tower

USERS = 1000
WRONG_PAIRS = 200


def wins(users: np.ndarray, own: np.ndarray, rivals: np.ndarray) -> float:
    return float(np.mean(np.einsum("ud,ukd->uk", users, own)[:, :, None] > (users @ rivals.T)[:, None, :]))


def report(export: Export) -> None:
    rng = np.random.default_rng(0)
    vectors, ids, tower = np.load(export.vectors), np.load(export.ids), Tower(export.tower)
    row_of = {int(item): row for row, item in enumerate(ids)}
    requests = [Request.from_json(line) for line in export.first_requests(USERS) if line["item_ids"]]
    users = np.stack([tower.embed(request) for request in requests])
    own = np.array([[row_of[int(item)] for item in rng.choice(r.item_ids[-20:], 4)] for r in requests])
    dim = vectors.shape[1]
    turns = [
        np.linalg.qr(rng.standard_normal((dim, dim)))[0] * rng.choice([-1, 1], dim)
        for _ in range(WRONG_PAIRS)
    ]
    watched = rng.choice(own.ravel(), 512)
    controls = {
        "random": (users, rng.integers(len(vectors), size=512)),
        "watched": (users, watched),
        "centred": (users - users.mean(0), watched),
    }
    for name, (queries, rivals) in controls.items():
        wrong = [wins(queries @ turn, vectors[own], vectors[rivals]) for turn in turns]
        right = wins(queries, vectors[own], vectors[rivals])
        spread = f"wrong {min(wrong):.3f} to {max(wrong):.3f}, {sum(one >= 0.6 for one in wrong)} reach 0.6"
        print(f"{export.directory.name:22} {name:8} right {right:.3f}  {spread}")


if __name__ == "__main__":
    for directory in sys.argv[1:]:
        report(Export(Path(directory)))
