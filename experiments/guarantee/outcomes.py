#!/usr/bin/env python3
"""Judges ten million answers of the search against brute force, and prints what each kind of data costs.

    ./dev run cmake -B build -DGENPIN_EXPERIMENTS=ON && ./dev build genpin answer_queries
    TMPDIR=/dev/shm ./dev run python experiments/guarantee/outcomes.py LOG...

Each job takes one core. It draws a catalog and users, builds several indexes with fresh seeds, and asks each
for every user, so one brute force judges them all. A job of 2M items holds about 4 GB, and 3 GB in TMPDIR.
Exits with 1 if an answer is under 0.95, or with --look-chance, if items are missed more often than that.
"""

import argparse
import json
import os
import re
import secrets
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from multiprocessing import Queue
from pathlib import Path
from tempfile import TemporaryDirectory

import brute_force
import numpy as np
import workloads
from threadpoolctl import threadpool_limits

from hard_cases import CASES
from harness.program import ROOT

LARGE, SMALL = 2_000_000, 200_000
CROSS_CUTTING = ("creators", "series", "trending-sound")


@dataclass
class Job:
    name: str
    draw: Callable[[int, int], workloads.Workload]  # from a seed and a number of users
    users: int
    builds: int


@dataclass
class Outcome:
    items: int
    misses: np.ndarray  # [users, builds]
    costs: list[dict[str, float]]  # of each build


def jobs(logs: list[Path]) -> list[Job]:
    """The longest first."""
    listed = 4 * [Job("reference 2M", partial(workloads.reference, LARGE), 18_000, 8)]
    for name in CROSS_CUTTING:
        listed.append(Job(f"{name} 2M", partial(workloads.hard_case, name, LARGE), 18_000, 8))
    listed += 4 * [Job("reference", partial(workloads.reference, SMALL), 40_000, 6)]
    for name in CASES:
        draw = partial(workloads.hard_case, name, 150 if name == "tiny" else SMALL)
        listed += [Job(name, draw, 1_000, 1)] if name == "tiny" else 2 * [Job(name, draw, 40_000, 6)]
    for log in logs:
        for model in (workloads.two_tower, workloads.pure_svd):
            name = f"{model.__name__}, {log.name.split('.')[0]}"
            listed.append(Job(name, partial(workloads.trained, model, log), 100_000, 6))
    return listed


def take_core(cores: "Queue[int]") -> None:
    os.sched_setaffinity(0, [cores.get()])
    threadpool_limits(1)


def run(args: argparse.Namespace, job: Job) -> Outcome:
    seed = secrets.randbits(32)
    workload = job.draw(seed, max(1, round(job.users * args.share)))
    answers, costs, index_seeds = [], [], []
    with TemporaryDirectory() as directory:
        call = partial(subprocess.run, cwd=directory, check=True, stdout=subprocess.PIPE)
        np.save(f"{directory}/items.npy", workload.items)
        np.save(f"{directory}/ids.npy", np.arange(len(workload.items)))
        workload.sample.astype(np.float32).tofile(f"{directory}/sample")
        workload.users.astype(np.float32).tofile(f"{directory}/users")
        build = [
            "index",
            "build",
            "--vectors",
            "items.npy",
            "--ids",
            "ids.npy",
            "--training-run",
            "run",
            "--out",
            "index",
        ]
        flags = [f"--look-chance={args.look_chance}"] if args.look_chance else []
        flags += ["--unfitted"] if args.unfitted else []
        for _ in range(min(job.builds, args.builds or job.builds)):
            call([args.genpin.resolve(), *build], stderr=subprocess.DEVNULL)
            index_seeds.append(json.loads(Path(directory, "index/index.json").read_text()).get("seed"))
            search = call([args.answer_queries.resolve(), "index", "sample", "users", "answers", *flags])
            costs.append(json.loads(search.stdout))
            answers.append(np.fromfile(f"{directory}/answers", np.int32).reshape(-1, brute_force.COUNT))
    misses = brute_force.misses(workload.items, workload.users, np.stack(answers, axis=1))
    if misses.any() and not args.look_chance:
        user, worst = np.unravel_index(misses.argmax(), misses.shape)
        print(f"{job.name}, seed {seed}: user {user} lacks {misses.max()} at index seed {index_seeds[worst]}")
    return Outcome(len(workload.items), misses, costs)


def report(name: str, outcomes: list[Outcome]) -> tuple[int, int, float]:
    """Prints a row. Returns the number of answers, those under the floor, and the share of items missed."""
    items = outcomes[0].items
    misses = np.concatenate([outcome.misses.ravel() for outcome in outcomes])
    count = min(items, brute_force.COUNT)
    under = int(np.count_nonzero(20 * misses > count))
    costs = [cost for outcome in outcomes for cost in outcome.costs]
    mean = {key: np.mean([cost[key] for cost in costs]) for key in costs[0]}
    print(
        f"| {name} | {items:,} | {len(misses):,} | {under:,} | {1 - misses.max() / count:.3f} "
        f"| {misses.sum():,} ({misses.mean() / count:.1e}) "
        f"| {mean['gateway_us']:.0f} | {mean['replica_us']:.0f} "
        f"| {mean['rows'] / items:.1%} | {mean['exact']:.0f} | {mean['again']:.2%} |"
    )
    return len(misses), under, misses.mean() / count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("logs", nargs="*", type=Path, help="to train models on: `user item item ...` a line")
    parser.add_argument("--genpin", type=Path, default=ROOT / "build/bin/genpin", help="builds the indexes")
    parser.add_argument("--answer-queries", type=Path, default=ROOT / "build/bin/answer_queries")
    parser.add_argument("--share", type=float, default=1, help="of the users")
    parser.add_argument("--builds", type=int, help="at most this many of a catalog")
    parser.add_argument("--only", default="", help="a regular expression for the rows' names")
    parser.add_argument("--look-chance", type=float, help="widen a look's chance of missing an item")
    parser.add_argument("--unfitted", action="store_true", help="as for a stored generation of format 2")
    args = parser.parse_args()

    began = time.monotonic()
    chosen = [job for job in jobs(args.logs) if re.search(args.only, job.name)]
    cores: Queue[int] = Queue()
    for core in os.sched_getaffinity(0):
        cores.put(core)
    outcomes = defaultdict(list)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), initializer=take_core, initargs=(cores,)) as pool:
        for job, outcome in zip(chosen, pool.map(partial(run, args), chosen)):
            outcomes[job.name].append(outcome)

    print(
        "| Data | Items | Answers | Under 0.95 | Worst | Items missed | Gateway, µs | Replicas, µs ", end=""
    )
    print("| Scored at 8 bits | In float32 | Second round |\n" + 11 * "|---" + "|")
    answers, under, missed = zip(*(report(name, listed) for name, listed in outcomes.items()))
    print(f"\n{sum(under):,} of {sum(answers):,} answers under 0.95, in {time.monotonic() - began:.0f} s")
    return int(max(missed) > args.look_chance if args.look_chance else any(under))


if __name__ == "__main__":
    raise SystemExit(main())
