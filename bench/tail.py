"""Measure the tail of a local cluster under stragglers, a lost replica, a trend and a burst.

Give it the rate that bench/run found. Each case runs at 70% of that, and is judged by the checker.
"""

import argparse
import json
import random
import time
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np

from harness import program
from harness.benchmark import Benchmark, Run, add_flags, say
from harness.checker import check_load, check_record
from harness.cluster import Cluster
from harness.export import Export
from harness.process import Node
from harness.record import complete, latency_ms

LIMIT_MS = 40
BURST_S = 30


@dataclass
class Case:
    benchmark: Benchmark
    cluster: Cluster
    highest: int
    seconds: int

    def run(self, during: Callable[[], object] = lambda: None, **options: Any) -> Run:
        return self.benchmark.run(self.cluster, int(0.7 * self.highest), self.seconds, during, **options)

    def frames(self) -> Counter[str]:
        counts: Counter[str] = Counter()
        for gateway in self.cluster.nodes("gateway"):
            for name, value in gateway.metrics().items():
                if name.startswith("genpin_frames_total"):
                    counts[name.split('"')[1]] += int(value)
        return counts

    def busiest(self, count: int) -> list[Node]:
        """Gateways favour some replicas, and a fault in an idle one would show nothing."""
        before = {node: node.cpu_seconds() for node in self.cluster.nodes("replica")}
        time.sleep(1)
        return sorted(before, key=lambda node: before[node] - node.cpu_seconds())[:count]


Result = tuple[Run, bool, str]  # whether the target was met, and the figures that decide it


def delay(replicas: Iterable[Node], share: float) -> None:
    for replica in replicas:
        (replica.data_dir / "stragglers").write_text(f"{share} 100")


def quiet(case: Case) -> Result:
    run = case.run()
    return run, run.summary["sustained"], ""


def stragglers(case: Case) -> Result:
    delay(case.cluster.nodes("replica"), 0.01)
    run, frames = case.run(), case.frames()
    extra = frames.total() / frames["first"] - 1
    return run, run.summary["sustained"] and extra <= 0.1, f"{extra:.1%} more frames"


def slow_pair(case: Case) -> Result:
    def redraw() -> None:
        draw = random.Random(0)
        for _ in range(case.seconds // 10):
            slow = draw.sample(case.busiest(case.cluster.shards), 2)
            delay(slow, 1)
            time.sleep(9)
            delay(slow, 0)

    run = case.run(redraw)
    return run, run.summary["sustained"], ""


def lose_replica(case: Case, fault: Callable[[Node], None]) -> Result:
    def strike() -> None:
        time.sleep(case.seconds / 3)
        fault(*case.busiest(1))

    run = case.run(strike)
    worst = max(second["p99_ms"] for second in run.summary["seconds"])
    whole = run.summary["complete"] == run.summary["sent"]
    return run, whole and worst < LIMIT_MS, f"worst 1 s p99 {worst:.1f} ms"


def trend(case: Case) -> Result:
    """80% of users have watched nothing but the same 40 videos."""
    requests = case.benchmark.exports[0].first_requests(50_000)
    watched = Counter(item for request in requests for item in request["item_ids"])
    viral, draw = [item for item, _ in watched.most_common(40)], random.Random(0)
    for request in draw.sample(requests, len(requests) * 4 // 5):
        request["item_ids"] = draw.choices(viral, k=len(request["item_ids"]))
        if "exclude_item_ids" in request:
            request["exclude_item_ids"] = request["item_ids"]
    traffic = Export(case.cluster.directory)
    traffic.requests.write_text("".join(json.dumps(request) + "\n" for request in requests))
    run = case.run(of=traffic)
    return run, run.summary["sustained"], ""


def burst(case: Case) -> Result:
    """A second generator brings the total to three times the highest rate."""
    extra = []

    def flood() -> None:
        extra.append(case.benchmark.start_load(case.cluster, int(2.3 * case.highest), BURST_S))
        extra[0].summary()
        time.sleep(15)

    run = case.run(flood)
    check_record(extra[0].record, case.cluster.timeline, case.cluster.shards).require_pass()
    steady, flooding = run.load.events(), extra[0].events()
    start, end = flooding["sent_ns"].min(), flooding["sent_ns"].max()
    steady_good, flood_good = (complete(each) & (latency_ms(each) <= LIMIT_MS) for each in (steady, flooding))
    good_at = np.concatenate([steady["sent_ns"][steady_good], flooding["sent_ns"][flood_good]])
    goodput = int(np.count_nonzero((good_at >= start) & (good_at <= end))) / BURST_S / case.highest
    second = (steady["sent_ns"] - end) // 10**9
    bad_seconds = [at + 1 for at in range(15) if steady_good[second == at].mean() < 0.99]
    recovery = max(bad_seconds, default=0)
    partial = sum(int(np.count_nonzero(each["partial"])) for each in (steady, flooding))
    return (
        run,
        goodput > 0.8 and recovery <= 5 and partial == 0,
        f"goodput {goodput:.0%} of the highest, recovered in {recovery} s, {partial:,} partial",
    )


CASES: dict[str, Callable[[Case], Result]] = {
    "quiet": quiet,
    "stragglers": stragglers,
    "unhedged": stragglers,
    "slow-pair": slow_pair,
    "killed": lambda case: lose_replica(case, case.cluster.kill),
    "paused": lambda case: lose_replica(case, case.cluster.pause),
    "trend": trend,
    "burst": burst,
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser)
    parser.add_argument("--highest", type=int, required=True, help="the highest sustained rate")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    flags = parser.parse_args()
    benchmark = Benchmark(flags)
    program.ENVIRONMENT["GENPIN_STRAGGLERS"] = "1"
    rows = []
    for name in flags.cases:
        program.ENVIRONMENT.pop("GENPIN_NO_HEDGING", None)
        if name == "unhedged":
            program.ENVIRONMENT["GENPIN_NO_HEDGING"] = "1"
        with benchmark.cluster() as cluster:
            run, met, figures = CASES[name](Case(benchmark, cluster, flags.highest, flags.seconds))
        check_load(cluster, run.load).require_pass()
        rows.append(f"| {name} | {'met' if met else 'missed'} | {run} | {figures} |")
        say(rows[-1])
    print(f"\n{benchmark}, at {int(0.7 * flags.highest):,} requests/s\n")
    print("| Case | Target | Run | |\n|---|---|---|---|", *rows, sep="\n")
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
