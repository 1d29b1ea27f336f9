#!/usr/bin/env python3
"""Build, lint and test everything, with the stages overlapped and each one's time printed.

Cluster tests mostly wait for leases and fences. The linters and the sanitizers' builds get the cores
meanwhile, at idle priority, so that they delay no test. Unit tests would, so they come afterwards.
journal/ci-time.md has the measurements.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
LOGS = ROOT / "build/stages"
CPUS = [str(cpu) for cpu in sorted(os.sched_getaffinity(0))]
CORES = len(CPUS)
# Tests that are marked `quiet` get cores of their own, or on a small machine a time of their own.
QUIET = CORES // 4 if CORES >= 16 else 0
QUIET_CORES = f"taskset -c {','.join(CPUS[:QUIET] or CPUS)}"
COMMON_CORES = f"taskset -c {','.join(CPUS[QUIET:])}"
IDLE = "chrt --idle 0"
UNIT_TESTS = "ctest --test-dir build --output-on-failure"
EVERYDAY_COMMANDS = "tests/test_docs.py::test_the_tutorial_works"
RECORD = "tests/record/run.py 4101 --seconds 90 --rate 150 --catalog 10000"


@dataclass
class Stage:
    name: str
    command: str
    needs: tuple[str, ...] = ()  # Earlier stages that must have passed.
    after: tuple[str, ...] = ()  # Earlier stages that must have left their cores.


@dataclass
class Outcome:
    passed: bool
    summary: str


def oldest_libraries() -> str:
    """Tests the Python client on the oldest libraries that it allows."""
    allowed = re.findall(r"(grpcio|protobuf)>=([0-9.]+)", (ROOT / "python/pyproject.toml").read_text())
    pins = " ".join(f"{name}=={version}" for name, version in allowed)
    return (
        f"pip install --quiet --root-user-action ignore --upgrade --no-deps --target build/oldest {pins} && "
        f"PYTHONPATH=$PWD/build/oldest {COMMON_CORES} pytest --numprocesses {CORES // 16} "
        "tests/test_python_{client,connections}.py -k 'not generated'"
    )


def quick_stages() -> list[Stage]:
    return [
        Stage("build", "./dev build all"),
        Stage("unit-tests", f"{UNIT_TESTS} --parallel {CORES}", ("build",)),
        Stage("cluster-test", f"pytest {EVERYDAY_COMMANDS}", ("build",)),
    ]


def all_stages() -> list[Stage]:
    alone = f"CTEST_PARALLEL_LEVEL={max(2, CORES // 2)}"
    usual = f"{COMMON_CORES} pytest -m 'not quiet' --numprocesses {CORES // 2 + 1} --durations 10"
    quiet = f"{QUIET_CORES} pytest -m quiet --numprocesses {CORES // 10}"
    return [
        Stage("program", "./dev build genpin straggler genpin_grpc_stubs"),
        Stage("cluster-tests", usual, ("program",)),
        Stage("quiet-tests", quiet, ("program",), after=() if QUIET else ("cluster-tests",)),
        Stage("address-build", f"{IDLE} ./dev build --address all"),
        Stage("thread-build", f"{IDLE} ./dev build --thread all", after=("address-build",)),
        Stage("test-programs", f"{IDLE} ./dev build all", ("program",)),
        Stage("lint", f"{IDLE} python tools/lint.py", ("program",), after=("thread-build",)),
        Stage("oldest-libraries", oldest_libraries(), ("program",), after=() if QUIET else ("quiet-tests",)),
        Stage(
            "unit-tests",
            f"{alone} {UNIT_TESTS}",
            ("test-programs",),
            after=("cluster-tests", "oldest-libraries"),
        ),
        Stage(
            "address-tests",
            f"{alone} cmake/sanitizers/run address",
            ("address-build",),
            after=("unit-tests",),
        ),
        Stage(
            "thread-tests",
            f"{alone} cmake/sanitizers/run thread",
            ("thread-build",),
            after=("address-tests", "lint"),
        ),
        Stage("fuzzing", f"{COMMON_CORES} fuzz/run 5", ("address-build",), after=("thread-tests",)),
    ]


def record_stage() -> Stage:
    others = ("quiet-tests",) if QUIET else ("thread-tests", "fuzzing")
    return Stage("record", f"{QUIET_CORES} {RECORD}", ("program",), after=others)


def run(stage: Stage, earlier: dict[str, Future[Outcome]], zero: float) -> Outcome:
    passed = {name: earlier[name].result().passed for name in stage.needs + stage.after}
    if not all(passed[name] for name in stage.needs):
        return Outcome(False, f"{stage.name:<18}not run")
    began = time.monotonic()
    log = LOGS / f"{stage.name}.log"
    print(f"==== {stage.name} begins, and writes to {log.relative_to(ROOT)}", flush=True)
    with log.open("w") as out:
        code = subprocess.call(["bash", "-c", stage.command], cwd=ROOT, stdout=out, stderr=out)
    times = f"took {time.monotonic() - began:4.0f} s, from {began - zero:4.0f} s"
    summary = f"{stage.name:<18}{'FAILED' if code else 'passed'}  {times}"
    print(f"{log.read_text(errors='replace')}==== {summary}", flush=True)
    return Outcome(code == 0, summary)


def run_all(stages: list[Stage]) -> bool:
    LOGS.mkdir(parents=True, exist_ok=True)
    zero = time.monotonic()
    futures: dict[str, Future[Outcome]] = {}
    with ThreadPoolExecutor(len(stages)) as pool:
        for stage in stages:
            futures[stage.name] = pool.submit(run, stage, dict(futures), zero)
    outcomes = [future.result() for future in futures.values()]
    print("", *(outcome.summary for outcome in outcomes), f"{time.monotonic() - zero:.0f} s in all", sep="\n")
    return all(outcome.passed for outcome in outcomes)


if __name__ == "__main__":
    parser = argparse.ArgumentParser("./dev test", description=__doc__)
    extent = parser.add_mutually_exclusive_group()
    extent.add_argument("--quick", action="store_true", help="only the unit tests, and one cluster test")
    extent.add_argument("--record", action="store_true", help="also a record under faults, which needs root")
    options = parser.parse_args()
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # Else the threads would go on to the later stages.
    stages = quick_stages() if options.quick else all_stages()
    sys.exit(0 if run_all([*stages, record_stage()] if options.record else stages) else 1)
