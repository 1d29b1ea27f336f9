"""Two builds' gateways serve side by side, from one cluster whose processes cannot flee from a thief.

See journal/hedging-on-crowded-hosts.md. tunnel.patch gives the proxies a network's delay.
"""

import argparse
import os
import random
import subprocess
import sys
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import numpy as np

from harness import faults
from harness.benchmark import Benchmark, add_flags
from harness.checker import check_load
from harness.process import Node
from harness.record import complete, latency_ms

# Its bursts are as the simulation's.
THIEF = """
import os, random, sys, time
core, share, parent = int(sys.argv[1]), float(sys.argv[2]), os.getppid()
os.sched_setaffinity(0, {core})
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
while os.getppid() == parent:
    time.sleep(random.expovariate(share / (1 - share) / 0.0033))
    end = time.monotonic() + min(0.06, 0.0033 * random.lognormvariate(-0.5, 1))
    while time.monotonic() < end: pass
"""


def pin(pid: int, cores: Iterable[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            os.sched_setaffinity(int(thread.name), cores)


def frames(node: Node) -> np.ndarray:
    lines = node.fetch("/metrics")[1].splitlines()

    def total(reason: str) -> float:
        name = f'genpin_frames_total{{reason="{reason}"}}'
        return sum(float(line.split()[-1]) for line in lines if line.startswith(name))

    return np.array([total("first"), total("hedge"), node.cpu_seconds()])


def main() -> None:
    parser = argparse.ArgumentParser()
    add_flags(parser, feed=True)
    parser.add_argument("builds", nargs=2)
    parser.add_argument("trials", nargs="+", help="RATE/SECONDS/PERCENT_STOLEN, or with /alone to take turns")
    flags = parser.parse_args()
    benchmark = Benchmark(flags)
    cores = sorted(os.sched_getaffinity(0))
    front, back = cores[:2], cores[2:]
    with benchmark.cluster() as cluster:
        with faults.stragglers(cluster, cluster.nodes("replica")):
            for node in cluster.nodes("replica"):
                cluster.relaunch(node, {"--host": node.name, "--cores": 1})
            for node, build in zip(cluster.nodes("gateway"), flags.builds, strict=True):
                cluster.relaunch(node, {"--cores": 2}, ["sh", "-c", f'shift; exec {build} "$@"', "_"])
            cluster.wait_until_ready()
            faults.delay_replies(cluster.nodes("replica"), 0.01)
            for node in cluster.nodes("replica"):
                pin(node.pid, {random.Random(node.name).choice(back)})
            gateways = cluster.nodes("gateway")
            for node in gateways:
                for pid in node.family():
                    pin(pid, front)
            for trial in flags.trials:
                rate, seconds, stolen, *alone = trial.split("/")
                thieves = [
                    subprocess.Popen([sys.executable, "-c", THIEF, str(core), str(int(stolen) / 100)])
                    for core in cores
                    if int(stolen)
                ]
                for group in [[0], [1]] if alone else [[0, 1]]:
                    before = {i: frames(gateways[i]) for i in group}
                    loads = {
                        i: cluster.start_load(
                            benchmark.exports[0],
                            int(rate),
                            int(seconds),
                            "--warmup",
                            3,
                            "--sample",
                            20,
                            gateway=str(gateways[i].grpc),
                        )
                        for i in group
                    }
                    for i, load in loads.items():
                        events = load.events()
                        first, hedges, cpu = frames(gateways[i]) - before[i]
                        ms = np.where(complete(events), latency_ms(events), 1000)
                        p50, p90, p99 = np.percentile(ms, [50, 90, 99])
                        print(
                            f"{trial:16} {Path(flags.builds[i]).name:11}"
                            f" answered {complete(events).mean():6.1%} p50 {p50:5.1f}"
                            f" p90 {p90:5.1f} p99 {p99:5.1f}"
                            f" over 30 {np.mean(ms > 30):6.2%} late {np.mean(ms > 40):6.2%}"
                            f" hedged {hedges / first:5.1%} gateway {cpu:.1f} s",
                            flush=True,
                        )
                for thief in thieves:
                    thief.kill()
        check_load(cluster, load).require_pass()


if __name__ == "__main__":
    main()
