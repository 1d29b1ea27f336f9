"""Checks the gateway's two bounds on the tally against a third computation, and against draws of its model.

Usage: python experiments/ladder_check/bounds.py build/bin/ladder_check
   or: python experiments/ladder_check/bounds.py FATAL GROUPS CODE ITEMS...   for one set that it has printed

The gateway subtracts the law's lower part from its mean. This adds up the upper tail, where nothing cancels.
"""

import math
import subprocess
import sys

import numpy as np
import numpy.typing as npt

Law = npt.NDArray[np.float64]
Counts = dict[int, int]  # items by chance code


def binomial(tries: int, chance: float) -> Law:
    if chance in (0, 1):
        return np.eye(1, tries + 1, round(chance * tries)).ravel()
    k = np.arange(tries + 1)
    ways = np.concatenate([[0], np.cumsum(np.log((tries - k[:-1]) / (k[:-1] + 1)))])
    return np.asarray(np.exp(ways + k * math.log(chance) + (tries - k) * math.log1p(-chance)))


def exact_law(counts: Counts, groups: int, longest: int) -> Law:
    """Of the number of lost items. Row g is for g groups under the present chance, which falls."""
    laws = np.zeros((groups + 1, longest))
    laws[groups, 0] = 1
    before = 1.0
    for code, items in sorted(counts.items()):
        chance = 2 ** (-code / 8)
        staying = np.zeros((groups + 1, groups + 1))
        for failed in range(groups + 1):
            staying[: failed + 1, failed] = binomial(failed, chance / before)
        laws = staying @ laws
        for failed in range(1, groups + 1):
            laws[failed] = np.convolve(laws[failed], binomial(items, failed / groups))[:longest]
        before = chance
    return np.asarray(laws.sum(axis=0))


def tally(law: Law, fatal: int) -> float:
    lost = np.arange(len(law))
    return min(float(law @ np.maximum(0, lost - a)) / (fatal - a) for a in range(fatal))


def bounds(program: str, sets: list[tuple[int, int, Counts]]) -> list[tuple[float, ...]]:
    lines = [" ".join(map(str, [f, g, *(x for pair in c.items() for x in pair)])) for f, g, c in sets]
    done = subprocess.run(
        [program, "--bounds"], input="\n".join(lines), text=True, capture_output=True, check=True
    )
    return [tuple(map(float, line.split())) for line in done.stdout.splitlines()]


def near_the_limit(program: str, random: np.random.Generator) -> tuple[int, int, Counts]:
    """A set whose lesser bound is about as high as a gateway accepts."""
    fatal = int(random.choice([11, 16, 21, 51, 101]))
    groups = int(random.choice([48, 56, 64, 128, 256]))
    codes = random.choice(np.arange(40, 170), random.integers(1, 30), replace=False)
    shares = random.random(len(codes)) * 2 ** (codes / random.uniform(15, 60))
    sizes = np.geomspace(fatal, 128 * fatal, 40)
    sets = [
        (fatal, groups, {39: fatal} | {int(c): 1 + int(n * s / shares.sum()) for c, s in zip(codes, shares)})
        for n in sizes
    ]
    limit = random.choice([1e-8, 2.5e-7, 8e-7])
    return sets[int(np.argmin([abs(math.log(min(pair) / limit)) for pair in bounds(program, sets)]))]


def check_the_model(random: np.random.Generator) -> None:
    counts, groups, draws = {39: 11, 50: 60, 70: 200}, 64, 400_000
    chances = np.repeat([2 ** (-code / 8) for code in counts], list(counts.values()))
    lost = np.concatenate(
        [
            (
                np.take_along_axis(
                    random.random((1000, groups)), random.integers(0, groups, (1000, len(chances))), 1
                )
                < chances
            ).sum(axis=1)
            for _ in range(draws // 1000)
        ]
    )
    law = exact_law(counts, groups, 100)
    for many in (3, 7, 11, 15):
        print(f"{many} losses or more: {(lost >= many).mean():.2e} drawn, {law[many:].sum():.2e} computed")


def main() -> None:
    if len(sys.argv) > 2:
        fatal, groups, *pairs = map(int, sys.argv[1:])
        print(tally(exact_law(dict(zip(pairs[::2], pairs[1::2])), groups, 4 * fatal + 200), fatal))
        return
    random = np.random.default_rng(1)
    check_the_model(random)
    sets = [near_the_limit(sys.argv[1], random) for _ in range(300)]
    exact = np.array([tally(exact_law(c, g, 4 * f + 200), f) for f, g, c in sets])
    ratios = np.array(bounds(sys.argv[1], sets)) / exact[:, None]
    print(f"{len(sets)} sets, with tallies from {exact.min():.1e} to {exact.max():.1e}")
    for name, own in zip(("LossBound", "RoughLossBound"), ratios.T):
        print(
            f"{name} over the tally: least {own.min():.6f}, median {np.median(own):.3f}, most {own.max():.1f}"
        )
    sys.exit(int(ratios.min() < 1 - 1e-9))


if __name__ == "__main__":
    main()
