"""One turn of the main job's figures in docs/performance.md. It also runs in a checkout of 0.5.0.

Each turn's rate is a step up or down from those before it.
"""

import argparse
import json
import time
from pathlib import Path

import numpy as np

from harness import faults
from harness.benchmark import Benchmark, Run, add_flags
from harness.checker import check_load
from harness.cluster import Cluster
from harness.record import complete

PEAK_S = 4  # The last of a run. Before them, JSON's connections are still being made.


def machine_ticks() -> np.ndarray:
    return np.array(Path("/proc/stat").read_text().split()[1:9], float)


def show(name: str, run: Run) -> None:
    print(f"{name}: {run}; gateway {run.cpu_us['gateway']:.0f} us", flush=True)


def without_faults(benchmark: Benchmark, cluster: Cluster, flags: argparse.Namespace) -> None:
    for rate in flags.rates:
        show(f"{rate}/s", benchmark.run(cluster, rate, 4, sample=1))
    for interface in flags.peaks:
        own = [] if interface == "stream" else [f"--{interface}"]
        run = benchmark.run(cluster, flags.overload, 2 + PEAK_S, sample=1, flags=own)
        events = run.load.events()
        last = events[events["sent_ns"] > events["sent_ns"].max() - PEAK_S * 10**9]
        each = run.cpu_us["gateway"]
        print(f"peak, {interface}: {complete(last).sum() / PEAK_S:.0f}/s; gateway {each:.0f} us", flush=True)
        time.sleep(1)


def main_job(benchmark: Benchmark, cluster: Cluster, first_rate: int, memory: Path) -> Run:
    def roll_out_and_kill() -> None:
        time.sleep(2)
        rollout = cluster.start_publish(benchmark.exports[1], *benchmark.rollout_timeout)
        time.sleep(3)
        cluster.kill(max(cluster.nodes("replica"), key=lambda node: node.cpu_seconds()))
        rollout.generation()
        print(f"publish: {(rollout.publication.ended_ns - rollout.publication.started_ns) / 1e9:.0f} s")
        time.sleep(3)

    held, failed = json.loads(memory.read_text()) if memory.exists() else (0, 0)
    rate = int((held * failed) ** 0.5 or held * 1.12 or failed * 0.85 or first_rate)
    before = machine_ticks()
    run = benchmark.run(cluster, rate, 60, roll_out_and_kill, sample=10_020)
    ticks = machine_ticks() - before
    show(f"job at {rate}/s, sustained {run.sustained}, {ticks[-1] / ticks.sum():.1%} stolen", run)
    memory.write_text(json.dumps((rate, failed) if run.sustained else (held, rate)))
    return run


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser)
    parser.add_argument("--rates", type=int, nargs="*", default=[], help="to send without faults")
    parser.add_argument("--peaks", nargs="*", choices=("stream", "unary", "http"), default=[])
    parser.add_argument("--overload", type=int, default=30_000, help="the rate that finds a peak")
    parser.add_argument("--late", type=int, nargs="*", default=[], help="rates to send with late replies")
    parser.add_argument("--job", type=int, help="the main job's rate in the first turn")
    flags = parser.parse_args()
    benchmark = Benchmark(flags)
    with benchmark.cluster() as cluster:
        without_faults(benchmark, cluster, flags)
        if not flags.job:
            replicas = cluster.nodes("replica")
            with faults.stragglers(cluster, replicas):
                faults.delay_replies(replicas, 0.01)
                for rate in flags.late:
                    show(f"{rate}/s with 1% late", benchmark.run(cluster, rate, 5, sample=1))
            return
        run = main_job(benchmark, cluster, flags.job, flags.out / f"rates-{flags.hosts}.json")
    print(str(check_load(cluster, run.load))[:260])


if __name__ == "__main__":
    main()
