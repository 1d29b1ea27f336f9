"""Measure what faults cost near the peak, with every gateway and replica on cores of its own.

It finds the highest rate that the whole cluster sustains, and plays each fault at a share of that. A fault
counts from its first moment. Every run is judged by the checker too.
With --feed, the feed's writes go on throughout, also while the highest rate is sought.
"""

import argparse
import json
import os
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from functools import partial

import numpy as np
from rate import FEED, PLAIN, next_rate, settled
from tail import good, long_history, recovery_s, without_the_best

from harness.activity import machine_seconds, standstills, stolen_share
from harness.benchmark import WARMUP_S, Benchmark, add_flags, say
from harness.checker import check_load
from harness.cluster import Cluster, Load
from harness.envoy import envoy
from harness.haproxy import haproxy
from harness.own_cores import OwnCores, pinned
from harness.process import Node
from harness.program import wait_until
from harness.record import complete, latency_ms

FAULT_S, ZONE_FAULT_S, OVERLOAD_S, TRIAL_S = 10, 20, 60, 10
UNDER_WAY_NS = 40_000_000  # Requests sent so long before a fault may still meet it.
BALANCERS = {"haproxy": haproxy, "envoy": envoy}
EVERY_CORE = os.sched_getaffinity(0)


@dataclass
class Stage:
    benchmark: Benchmark
    cluster: Cluster
    cores: OwnCores
    sample: int
    balancer: str
    highest: int = 0

    def start_load(self, share: float, *flags: object, gateway: str = "") -> Load:
        """Returns once it is warm."""
        rate, export = int(share * self.highest), self.benchmark.exports[0]
        load = self.cluster.start_load(export, rate, 3600, "--sample", self.sample, *flags, gateway=gateway)
        self.cluster.wait_for_traffic(load)
        time.sleep(WARMUP_S)
        return load

    def check(self, load: Load) -> None:
        with pinned(EVERY_CORE):
            check_load(self.cluster, load, forks=True).require_pass()

    def play(self, fault: AbstractContextManager[None], load: Load) -> "Result":
        """Entering `fault` plays it to its end, and leaving mends the cluster."""
        machine, began_ns = machine_seconds(), time.time_ns()
        with standstills() as stood_ms, fault:
            host, ended_ns = describe_host(machine, stood_ms), time.time_ns()
            load.stop()
            before = sent_in(load.events(), began_ns - 10**9, began_ns - UNDER_WAY_NS)
            events = sent_in(load.events(), began_ns - UNDER_WAY_NS, ended_ns)
        self.cluster.wait_until_ready()
        self.check(load)
        share, lost = good(events).mean(), np.count_nonzero(~complete(events))
        p50, p99 = np.percentile(latency_ms(events), (50, 99))
        latency = f"p50 {np.median(latency_ms(before)):.0f} to {p50:.0f}, p99 {p99:.0f}"
        if share < 0.99:
            tenths = np.array_split(good(np.sort(events, order="sent_ns")), 10)
            latency += ", late " + "/".join(f"{100 - 100 * tenth.mean():.0f}" for tenth in tenths) + "%"
        return Result(bool(share >= 0.99), f"{share:.2%}, {latency}, {lost} lost; {host}", int(lost))


def sent_in(events: np.ndarray, from_ns: int, to_ns: int) -> np.ndarray:
    return np.asarray(events[(events["sent_ns"] >= from_ns) & (events["sent_ns"] < to_ns)])


def describe_host(machine: Counter[str], stood_ms: list[float]) -> str:
    return f"{stolen_share(machine, machine_seconds()):.1%} stolen, stood {max(stood_ms):.0f} ms"


@dataclass
class Result:
    met: bool
    figures: str
    lost: int = 0  # refused, timed out or partial


@contextmanager
def killed(stage: Stage, nodes: list[Node], seconds: int) -> Iterator[None]:
    for node in nodes:
        node.signal(signal.SIGKILL)
    time.sleep(seconds)
    yield
    stage.cores.start(*nodes)


@contextmanager
def paused(stage: Stage, nodes: list[Node], seconds: int) -> Iterator[None]:
    stage.cluster.pause(*nodes)
    time.sleep(seconds)
    yield
    stage.cluster.resume(*nodes)


@contextmanager
def sick(_: Stage, nodes: list[Node], seconds: int) -> Iterator[None]:
    """They run for 10 ms in every 100."""
    for _turn in range(10 * seconds):
        for number, lasts in ((signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01)):
            for node in nodes:
                node.signal(number)
            time.sleep(lasts)
    yield


Fault = Callable[[Stage, list[Node], int], AbstractContextManager[None]]


def no_fault(stage: Stage) -> Result:
    return stage.play(paused(stage, [], FAULT_S), stage.start_load(0.8))


def one(role: str, share: float, fault: Fault, stage: Stage) -> Result:
    return stage.play(fault(stage, stage.cluster.nodes(role)[:1], FAULT_S), stage.start_load(share))


def zone(fault: Fault, stage: Stage) -> Result:
    name = stage.cluster.nodes("gateway")[0].zone
    nodes = [node for node in stage.cluster.nodes() if node.zone == name]
    return stage.play(fault(stage, nodes, ZONE_FAULT_S), stage.start_load(0.6))


def tower_killed(stage: Stage) -> Result:
    """First the process that holds a gateway's tower, and then the last that another's has started."""

    @contextmanager
    def fault() -> Iterator[None]:
        for gateway, which in zip(stage.cluster.nodes("gateway"), (1, -1), strict=False):
            os.kill(gateway.family()[which], signal.SIGKILL)
            time.sleep(FAULT_S / 2)
        yield

    result = stage.play(fault(), stage.start_load(0.8))
    return Result(result.met and result.lost == 0, result.figures)


def restarts(stage: Stage) -> Result:
    """Unary calls, since a balancer cannot share out a stream."""

    @contextmanager
    def fault() -> Iterator[None]:
        for node in stage.cluster.nodes():
            stage.cluster.kill(node, number=signal.SIGTERM)
            stage.cores.start(node)
            if node.role in ("gateway", "replica"):
                stage.cluster.wait_until_ready(node)
            time.sleep(4 if node.role == "gateway" else 1)  # The balancer wants two good probes.
        yield

    with BALANCERS[stage.balancer](stage.cluster) as proxy:
        result = stage.play(fault(), stage.start_load(0.6, "--unary", gateway=",".join([proxy.address] * 3)))
        failed = proxy.failed_calls()
    return Result(
        result.met and result.lost + failed == 0, f"{result.figures}, {failed} failed at the balancer"
    )


def largest_requests(stage: Stage) -> Result:
    """They have the largest count, the longest history, their best 10,000 excluded, or all three."""
    cluster, export = stage.cluster, stage.benchmark.exports[0]
    requests = []
    for line in export.first_requests(10):
        request = {key: line[key] for key in ("item_ids", "weights")}
        long = long_history(cluster, request)
        requests += [request | {"count": 2000}, long, without_the_best(cluster, request)]
        requests += [without_the_best(cluster, long) | {"count": 2000}]
    file = cluster.directory / "largest.jsonl"
    file.write_text("".join(json.dumps(request) + "\n" for request in requests))
    largest = []

    @contextmanager
    def fault() -> Iterator[None]:
        rate = int(0.025 * stage.highest)
        largest.append(cluster.start_load(export, rate, FAULT_S, "--requests", file, "--sample", 40))
        largest[0].events()
        yield

    result = stage.play(fault(), stage.start_load(0.475))
    stage.check(largest[0])
    return Result(
        result.met, f"{result.figures}; {complete(largest[0].events()).mean():.0%} of the large answered"
    )


def overload(stage: Stage) -> Result:
    """A second generator adds to a load of 70%, which goes on afterwards."""
    load = stage.start_load(0.7)
    rate = int(2.3 * stage.highest)
    flood = stage.cluster.start_load(stage.benchmark.exports[0], rate, OVERLOAD_S, "--sample", stage.sample)
    machine = machine_seconds()
    with standstills() as stood_ms:
        wait_until(lambda: not flood.running(), "the overload to end", timeout=2 * OVERLOAD_S)
        time.sleep(4)
    host = describe_host(machine, stood_ms)
    began_ns, ended_ns = flood.events()["sent_ns"].min(), flood.events()["sent_ns"].max()
    load.stop()
    events = np.concatenate([load.events(), flood.events()])
    stage.check(flood)
    during = events[(events["sent_ns"] >= began_ns) & (events["sent_ns"] <= ended_ns)]
    share = np.count_nonzero(good(during)) / OVERLOAD_S / stage.highest
    recovery = recovery_s(load.events(), ended_ns)
    return Result(
        bool(share >= 0.9 and recovery <= 2),
        f"{share:.0%} of {stage.highest:,}/s, normal after {recovery} s; {host}",
    )


CASES: dict[str, Callable[[Stage], Result]] = {
    "no-fault": no_fault,
    **{f"replica-{fault.__name__}": partial(one, "replica", 0.8, fault) for fault in (killed, paused, sick)},
    **{f"gateway-{fault.__name__}": partial(one, "gateway", 0.6, fault) for fault in (killed, paused, sick)},
    **{f"zone-{fault.__name__}": partial(zone, fault) for fault in (killed, paused)},
    "tower-killed": tower_killed,
    "restarts": restarts,
    "largest-requests": largest_requests,
    "overload": overload,  # on a small cluster of its own
}


def highest_rate(stage: Stage, rate: int) -> int:
    """A rate that fails gets a second trial, since one hiccup would make every fault too easy."""
    held = failed = 0
    while not settled(held, failed, (FEED if stage.benchmark.feed else PLAIN).lowest_rate):
        runs = (stage.benchmark.run(stage.cluster, rate, TRIAL_S, sample=1) for _ in range(2))
        holds = any(run.sustained for run in runs)
        say(f"{rate:,}/s {'held' if holds else 'failed'}")
        held, failed = (rate, failed) if holds else (held, rate)
        rate = next_rate(held, failed, 1.25)
    if not held:
        raise SystemExit("no rate is sustained")
    return held


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser, feed=True)
    parser.set_defaults(replicas=6, hosts=6, gateways=3)
    parser.add_argument("--replica-cores", type=int, default=3)
    parser.add_argument("--gateway-cores", type=int, default=3)
    parser.add_argument("--highest", type=int, help="the highest sustained rate, in place of a search")
    parser.add_argument("--first-rate", type=int, help="of the search; 12,000, or 2,000 for a feed")
    parser.add_argument(
        "--sample", type=int, default=1000, help="responses of each run to check by brute force"
    )
    parser.add_argument("--balancer", choices=BALANCERS, default="haproxy", help="for the restarts")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    flags = parser.parse_args()
    benchmark = Benchmark(flags)
    rows = []

    def play(name: str, stage: Stage) -> None:
        earlier = len(benchmark.failed_writes())
        result = CASES[name](stage)
        if failed := len(benchmark.failed_writes()) - earlier:
            result = Result(False, f"{result.figures}; {failed} writes failed")
        rows.append(f"| {name} | {'met' if result.met else 'missed'} | {result.figures} |")
        say(rows[-1])

    with benchmark.cluster() as cluster:
        cores = OwnCores(cluster, {"replica": flags.replica_cores, "gateway": flags.gateway_cores})
        cluster.wait_until_ready()
        stage = Stage(benchmark, cluster, cores, flags.sample, flags.balancer)
        with pinned(cores.spare[1:] or cores.spare), benchmark.writes(cluster):
            first_rate = flags.first_rate or (2_000 if flags.feed else 12_000)
            stage.highest = flags.highest or highest_rate(stage, first_rate)
            for name in flags.cases:
                if name != "overload":
                    play(name, stage)
    if "overload" in flags.cases:
        every = sorted(EVERY_CORE)
        four = every[:-1][:4]
        with pinned(four), benchmark.cluster(smallest=True) as cluster, pinned(every[len(four) :]):
            small = Stage(benchmark, cluster, cores, flags.sample, flags.balancer)
            with benchmark.writes(cluster):
                small.highest = highest_rate(small, stage.highest // 5)
                play("overload", small)
    print(f"\n{benchmark}, sustaining {stage.highest:,} requests/s\n")
    print("| Fault | Target | Complete within 40 ms |\n|---|---|---|", *rows, sep="\n")
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
