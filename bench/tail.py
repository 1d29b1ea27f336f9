"""Measure the tail of a local cluster under faults, overload, takedowns and costly requests.

Give it the highest sustained rate, which bench/run finds. Every case is judged by the checker too.
"""

import argparse
import json
import random
import signal
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np

from harness import faults
from harness.benchmark import Benchmark, Run, add_flags, say
from harness.checker import check_load
from harness.cluster import Cluster
from harness.export import Export
from harness.process import Node
from harness.record import complete, latency_ms
from make_export import Catalog

LIMIT_MS = 40
Request = dict[str, Any]
Result = tuple[Run, bool, str]  # whether the target was met, and the figures that decide it


@dataclass
class Case:
    benchmark: Benchmark
    cluster: Cluster
    peak: int
    seconds: int
    timeout_ms: int

    @property
    def flags(self) -> list[object]:
        return ["--timeout-ms", self.timeout_ms]

    def run(self, share: float, during: Callable[[], object] = lambda: None, **options: Any) -> Run:
        rate = int(share * self.peak)
        return self.benchmark.run(self.cluster, rate, self.seconds, during, flags=self.flags, **options)

    def events(self, share: float, seconds: int, of: Export | None = None) -> np.ndarray:
        """Of a generator of its own, with no warm-up."""
        rate = int(share * self.peak)
        return self.benchmark.start_load(self.cluster, rate, seconds, *self.flags, of=of).events()

    def busiest(self) -> Node:
        """A fault in an idle replica would show nothing."""
        before = {node: node.cpu_seconds() for node in self.cluster.nodes("replica")}
        time.sleep(1)
        return max(before, key=lambda node: node.cpu_seconds() - before[node])

    def traffic(self, requests: list[Request]) -> Export:
        export = Export(self.cluster.directory)
        export.requests.write_text("".join(json.dumps(request) + "\n" for request in requests))
        return export


def good(events: np.ndarray) -> np.ndarray:
    return complete(events) & (latency_ms(events) <= LIMIT_MS)


def recovery_s(events: np.ndarray, since_ns: int) -> float:
    """Until the last quarter of a second in which under 99% were good."""
    quarter = (events["sent_ns"] - since_ns) // 250_000_000
    bad = [at + 1 for at in np.unique(quarter[quarter >= 0]) if good(events[quarter == at]).mean() < 0.99]
    return float(max(bad, default=0) / 4)


def sustained(run: Run, figures: str = "") -> Result:
    return run, run.sustained, figures


def lose_replica(fault: str, case: Case) -> Result:
    run = case.run(0.8, lambda: getattr(case.cluster, fault)(case.busiest()))
    worst = run.summary["worst_second_p99_ms"]
    return (
        run,
        run.summary["complete"] == run.summary["sent"] and worst < LIMIT_MS,
        f"worst 1 s p99 {worst:.1f} ms",
    )


def zone(case: Case) -> Result:
    """Its replicas are paused, which to a gateway is the same as cut off."""
    replicas, cut_ns = case.cluster.nodes("replica"), []

    def cut() -> None:
        rollout = case.cluster.start_publish(case.benchmark.exports[1], *case.benchmark.rollout_timeout)
        case.cluster.wait_for_status("staging", lambda status: status["staged"] or rollout.done())
        cut_ns.append(time.time_ns())
        case.cluster.pause(*(node for node in replicas if node.zone == replicas[0].zone))
        rollout.generation()

    run = case.run(0.6, cut)
    recovery = recovery_s(run.load.events(), cut_ns[0])
    return run, recovery <= 1 and not run.failure, f"recovered in {recovery} s"


def stragglers(case: Case) -> Result:
    replicas = case.cluster.nodes("replica")
    with faults.stragglers(case.cluster, replicas):
        faults.delay_replies(replicas, 0.01)
        return sustained(case.run(0.8))


def slow(case: Case) -> Result:
    """One replica is stopped for 2 ms in every 3."""

    def throttle() -> None:
        node, end = case.busiest(), time.monotonic() + case.seconds
        while time.monotonic() < end:
            for number, seconds in ((signal.SIGSTOP, 0.002), (signal.SIGCONT, 0.001)):
                node.signal(number)
                time.sleep(seconds)

    return sustained(case.run(0.8, throttle))


def step(case: Case) -> Result:
    refused = int(np.count_nonzero(case.events(0.8, 3)["code"]))
    return case.run(0.8), refused == 0, f"{refused:,} refused"


def stall(case: Case) -> Result:
    def freeze() -> None:
        nodes = case.cluster.nodes()
        time.sleep(1)
        for node in nodes:
            node.signal(signal.SIGSTOP)
        time.sleep(0.2)
        case.cluster.resume(*nodes)

    run = case.run(0.8, freeze)
    events = run.load.events()
    lost = events[~complete(events)]
    early = int(np.count_nonzero(latency_ms(lost) < case.timeout_ms - 1))
    return (
        run,
        early == 0,
        f"{len(lost) / (0.8 * case.peak):.2f} s of requests lost, {early:,} before their deadline",
    )


def overload(times: float, case: Case) -> Result:
    """A second generator makes up the rest."""
    floods = []

    def flood() -> None:
        floods.append(case.events(times - 0.7, case.seconds))
        time.sleep(5)

    run = case.run(0.7, flood)
    start, end = floods[0]["sent_ns"].min(), floods[0]["sent_ns"].max()
    events = np.concatenate([run.load.events(), floods[0]])
    during = events[(events["sent_ns"] >= start) & (events["sent_ns"] <= end)]
    goodput = np.count_nonzero(good(during)) / case.seconds / case.peak
    refused = during[during["code"] != 0]
    refusal_ms = np.percentile(latency_ms(refused), [50, 99]) if len(refused) else np.zeros(2)
    shed = [(during["code"][during["gateway"] == one] != 0).mean() for one in np.unique(during["gateway"])]
    partial_answers, recovery = int(np.count_nonzero(events["partial"])), recovery_s(run.load.events(), end)
    return (
        run,
        bool(goodput >= 0.9 and refusal_ms[1] < 5 and partial_answers == 0 and recovery <= 2),
        f"goodput {goodput:.0%} of the peak, {partial_answers} partial, recovered in {recovery} s, "
        f"refusals p50 {refusal_ms[0]:.1f} and p99 {refusal_ms[1]:.1f} ms, "
        f"gateways shed {min(shed):.0%} to {max(shed):.0%}",
    )


def takedown(choose: Callable[[Case, np.ndarray], np.ndarray], case: Case) -> Result:
    ids = choose(case, np.load(case.benchmark.exports[0].ids))
    return sustained(case.run(0.7, lambda: case.cluster.takedown("add", ids)), f"{len(ids):,} ids")


def largest_topic(case: Case, ids: np.ndarray) -> np.ndarray:
    return ids[: Catalog(len(ids), case.benchmark.seed).sizes[0]]


def most_items(_: Case, ids: np.ndarray) -> np.ndarray:
    return np.random.default_rng(0).permutation(ids)[: len(ids) * 9 // 10]


def costly(change: Callable[[Cluster, Request], Request], case: Case) -> Result:
    """The run is of the ordinary requests alone."""
    traffic = case.traffic(
        [change(case.cluster, request) for request in case.benchmark.exports[0].first_requests(40)]
    )
    others = []
    run = case.run(0.475, lambda: others.append(case.events(0.025, case.seconds, traffic)))
    return sustained(run, f"{complete(others[0]).mean():.0%} of the costly were answered")


def without_the_best(cluster: Cluster, request: Request) -> Request:
    best: list[str] = []
    for _ in range(5):
        best += cluster.query(request | {"count": 2000, "exclude_item_ids": best})[1]["itemIds"]
    return request | {"exclude_item_ids": best}


def long_history(_: Cluster, request: Request) -> Request:
    return {"item_ids": ((request.get("item_ids") or [1]) * 10_000)[:10_000]}


def trend(case: Case) -> Result:
    """80% of users have watched nothing but the same 40 videos."""
    requests = case.benchmark.exports[0].first_requests(50_000)
    watched = Counter(item for request in requests for item in request["item_ids"])
    viral, draw = [item for item, _ in watched.most_common(40)], random.Random(0)
    for request in draw.sample(requests, len(requests) * 4 // 5):
        request["item_ids"] = draw.choices(viral, k=len(request["item_ids"]))
        if "exclude_item_ids" in request:
            request["exclude_item_ids"] = request["item_ids"]
    return sustained(case.run(0.7, of=case.traffic(requests)))


CASES: dict[str, Callable[[Case], Result]] = {
    "quiet": lambda case: sustained(case.run(0.8)),
    "killed": partial(lose_replica, "kill"),
    "paused": partial(lose_replica, "pause"),
    "zone": zone,
    "stragglers": stragglers,
    "slow": slow,
    "step": step,
    "stall": stall,
    **{f"overload-{times}": partial(overload, times) for times in (1.3, 3, 10)},
    "takedown-topic": partial(takedown, largest_topic),
    "takedown-most": partial(takedown, most_items),
    "costly-count": partial(costly, lambda _, request: request | {"count": 2000}),
    "costly-exclusions": partial(costly, without_the_best),
    "costly-history": partial(costly, long_history),
    "trend": trend,
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser)
    parser.add_argument("--highest", type=int, required=True, help="the highest sustained rate")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--timeout-ms", type=int, default=50)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    flags = parser.parse_args()
    benchmark = Benchmark(flags)
    rows = []
    for name in flags.cases:
        with benchmark.cluster() as cluster:
            case = Case(benchmark, cluster, flags.highest, flags.seconds, flags.timeout_ms)
            run, met, figures = CASES[name](case)
        check_load(cluster, run.load).require_pass()
        rows.append(f"| {name} | {'met' if met else 'missed'} | {run} | {figures} |")
        say(rows[-1])
    print(f"\n{benchmark}, with a peak of {flags.highest:,} requests/s\n")
    print("| Case | Target | Run | |\n|---|---|---|---|", *rows, sep="\n")
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
