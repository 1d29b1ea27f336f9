"""Prices the signatures of 3368a36 and look-ups for one layout, by counting on real scores. No search is run.

model.py ITEMS.npy QUERIES.npy --lists 244 --classes 16 --chance 4.5e-9

A list is cut into classes by residual length, and a class shares its longest residual's bar. For G groups,
give their miss chance, and as many lists and classes as each group has tiles for.
"""

import argparse
import math
from pathlib import Path
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

TILE = 512
COLUMN_NS, STEP_NS, ROW_NS, SWEEP_NS = 0.5, 2.3, 3.5, 190
COSINES = np.linspace(-0.995, 0.995, 200)
_GRID = np.linspace(-40, 40, 160_001)
_TAILS = np.array([math.erfc(x / 2**0.5) / 2 for x in _GRID])


def tail(deviations: Floats) -> Floats:
    return np.asarray(np.interp(deviations, _GRID, _TAILS))


def centroids_of(items: Floats, count: int) -> Floats:
    """Each item's, after a few rounds of k-means."""
    centroids = items[np.random.default_rng(1).choice(len(items), count, replace=False)]
    for _ in range(7):
        parts = np.array_split(items, len(items) // 8192 + 1)
        owner = np.concatenate([(part @ centroids.T - (centroids**2).sum(1) / 2).argmax(1) for part in parts])
        centroids = np.zeros_like(centroids)
        np.add.at(centroids, owner, items)
        centroids /= np.bincount(owner, minlength=count).clip(1)[:, None]
    return np.asarray(centroids[owner])


def power(matrix: Floats, exponent: float) -> Floats:
    values, vectors = np.linalg.eigh(matrix)
    return np.asarray((vectors * values**exponent) @ vectors.T)


def histogram(catalog: Floats, users: Floats, flags: argparse.Namespace) -> Floats:
    """[needed cosine, true cosine]: the share of all pairs of a query and an item."""
    queries, items = users[:192], np.array(catalog[:: max(1, len(catalog) // 500_000)], np.float64)
    parts = [catalog[first : first + 10**6] for first in range(0, len(catalog), 10**6)]
    best = np.concatenate(
        [np.partition(queries @ part.T, -flags.rank)[:, -flags.rank :] for part in parts], 1
    )
    thresholds = np.sort(best)[:, -flags.rank]
    centres = centroids_of(items, flags.lists)
    residuals = items - centres
    moments = residuals.T @ residuals / len(items)
    root = power(moments, 0.5)
    both = root @ (users.T @ users / len(users)) @ root
    residuals, mapped = (
        residuals @ power(moments, -0.5) @ power(both, 0.25),
        queries @ root @ power(both, -0.25),
    )
    lengths = np.linalg.norm(residuals, axis=1) + 1e-9

    radii, size = lengths.copy(), max(1, len(items) // flags.lists // flags.classes)
    for centre in np.unique(centres[:, 0]):
        members = np.flatnonzero(centres[:, 0] == centre)
        members = members[np.argsort(-lengths[members])]
        radii[members] = lengths[members][np.arange(len(members)) // size * size]
    scale = np.linalg.norm(mapped, axis=1)[:, None]
    needed = (thresholds[:, None] - queries @ centres[::4].T) / scale / radii[::4]
    true = mapped @ residuals[::4].T / scale / lengths[::4]
    counts = np.histogram2d(needed[needed < 1].clip(-1), true[needed < 1], 200, [(-1, 1), (-1, 1)])[0]
    return np.asarray(counts / true.size)


def signature_passes(planes: int, picked: int, chance: float) -> Floats:
    """[needed cosine, true cosine]: the chance of passing. Both sides are picked from as one."""
    nearest = np.linspace(0.01, 4.5, 450)
    beyond, density = 2 * tail(nearest), np.exp(-(nearest**2) / 2)
    weights = picked * np.log(beyond) + (planes - picked - 1) * np.log1p(-beyond) + np.log(density)
    weights = np.exp(weights - weights.max())
    wrong = tail(np.outer(COSINES / np.sqrt(1 - COSINES**2), nearest)) * density
    each = (np.cumsum(wrong[:, ::-1], 1) / np.cumsum(density[::-1]))[:, ::-1].clip(1e-30, 1 - 1e-15)[
        ..., None
    ]
    count = np.arange(picked + 1)
    ways = np.array([math.log(math.comb(picked, i)) for i in range(picked + 1)])
    exactly = np.exp(ways + count * np.log(each) + (picked - count) * np.log1p(-each))
    within = np.cumsum((exactly * weights[:, None]).sum(1) / weights.sum(), 1)
    return np.asarray(within[:, (1 - within > chance).sum(1).clip(0, picked)].T)


def look_up_passes(steps: int, chance: float) -> Floats:
    """Likewise. A 7-bit step captures 5.4% of what is left of a direction in 128 dimensions."""
    captured = 1 - math.exp(-0.0552 * steps)
    noise = np.sqrt((1 - captured) / captured * (1 - COSINES**2) / 127)
    return tail(((COSINES + NormalDist().inv_cdf(chance) * noise)[:, None] - COSINES) / noise)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("items", type=Path)
    parser.add_argument("queries", type=Path)
    parser.add_argument("--lists", type=int, required=True)
    parser.add_argument("--classes", type=int, required=True)
    parser.add_argument("--chance", type=float, required=True, help="that one look loses a hit")
    parser.add_argument("--rank", type=int, default=520, help="of the threshold")
    flags = parser.parse_args()
    catalog = np.load(flags.items, mmap_mode="r")
    shares = histogram(catalog, np.load(flags.queries), flags)

    lengths, steps = (
        (16, 32, 48, 64, 80, 96, 128, 160, 192, 256),
        (3, 4, 5, 6, 7, 8, 10, 12, 14, 16, 20, 24, 32, 48),
    )
    designs = {
        f"{planes} signs": [(6 + COLUMN_NS * n, signature_passes(planes, n, flags.chance)) for n in lengths]
        for planes in (1024, 2048, 4096)
    } | {"look-ups": [(9 + STEP_NS * n, look_up_passes(n, flags.chance)) for n in steps]}
    for name, looks in designs.items():
        costs = [(shares * (time + TILE * ROW_NS * passes)).sum(1) for time, passes in looks]
        cheapest = np.min([*costs, SWEEP_NS * shares.sum(1)], 0)
        print(f"{name}: {cheapest.sum() * len(catalog) / TILE / 1000:.0f} us a query")


if __name__ == "__main__":
    main()
