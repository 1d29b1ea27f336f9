"""Find the highest rate that a local cluster sustains during a rollout with one replica killed.

Short trials find the neighbourhood. A rate counts only after a full run on a new cluster, in which
every 10 s window has 99% of its requests complete within 40 ms, and the checker finds nothing.
With --feed, the feed's writes go on through a full run (docs/feed-workload.md).
"""

import argparse
import re
import time
from contextlib import nullcontext
from dataclasses import dataclass

from harness.benchmark import OVERLOAD, Benchmark, Run, add_flags, elapsed, say
from harness.checker import check_load
from harness.cluster import Cluster
from harness.time_spent import TimeSpent
from harness.verdict import Verdict


@dataclass
class Pace:
    """How the search goes. Each step is a factor between the rates of two full runs."""

    first_rate: int
    lowest_rate: int
    trial_s: int
    first_step_down: float  # from the trials' highest rate
    step_up: float
    step_down: float


PLAIN = Pace(40_000, 500, 5, 1.15, 1.12, 1.35)
FEED = Pace(4_000, 200, 10, 1.4, 1.2, 2)  # A minute at its lowest rate still fills the sample.
PEAK_S = 5
PRECISION = 1.06  # The search ends when a rate that failed is at most this multiple of one that held.


def next_rate(held: int, failed: int, step: float) -> int:
    """Either is 0 while there is no such rate."""
    rate = (held * failed) ** 0.5 if held and failed else held * step or failed / step
    return int(float(f"{rate:.3g}"))


def settled(held: int, failed: int, lowest: int) -> bool:
    return 0 < failed <= max(held * PRECISION, lowest)


def highest_in_time(benchmark: Benchmark, cluster: Cluster, pace: Pace) -> int:
    held, failed, rate = 0, 0, pace.first_rate
    while not settled(held, failed, pace.lowest_rate):
        run = benchmark.run(cluster, rate, pace.trial_s, sample=1)
        say(f"trial at {rate:,}/s {'held' if run.sustained else 'failed'}: {run}")
        held, failed = (rate, failed) if run.sustained else (held, rate)
        rate = next_rate(held, failed, 2)
    return held


def without_faults(benchmark: Benchmark, pace: Pace) -> tuple[int, list[str]]:
    """Returns the highest rate in time, and the lines to print."""
    with benchmark.cluster() as cluster:
        held = highest_in_time(benchmark, cluster, pace)
        peak = benchmark.peak(cluster, max(held, pace.lowest_rate) * OVERLOAD, PEAK_S)
    say(f"peak: {peak}")
    return held, [
        f"without writes or faults, in time for {pace.trial_s} s: {held} requests/s",
        f"without writes or faults, at the peak: {peak.answers_a_second:.0f} answers/s, "
        f"{sum(peak.cpu_us.values()):.1f} us each; {by_role(peak)}; {peak.stolen:.1%} stolen",
    ]


def by_role(run: Run) -> str:
    roles = ", ".join(f"{role} {cpu:.1f}" for role, cpu in run.cpu_us.items())
    generator = (
        f"{run.summary['generator_cpu_us']:.1f}, at most {run.summary['generator_max_lag_ms']:.0f} ms behind"
    )
    return f"{roles}; load generator {generator}"


def roll_out_and_kill(benchmark: Benchmark, cluster: Cluster, cutovers: int, spent: TimeSpent) -> None:
    time.sleep(2)
    spent.note("publish begins")
    rollout = cluster.start_publish(
        benchmark.exports[1], *benchmark.publish_flags, *benchmark.rollout_timeout
    )
    time.sleep(3)
    # Killing an idle one would show nothing.
    spent.note("a replica is killed")
    cluster.kill(max(cluster.nodes("replica"), key=lambda node: node.cpu_seconds()))
    second = rollout.generation()
    steps = re.findall(r"^(\w.*?) +\[#+\] 100% +in ([\d.]+ s)", rollout.result().stderr, re.MULTILINE)
    took = (rollout.publication.ended_ns - rollout.publication.started_ns) / 1e9
    listed = ", ".join(f"{step.lower()} {lasted}" for step, lasted in dict(steps).items())
    say(f"  the rollout took {took:.0f} s: {listed}")
    if cutovers > 1:
        cluster.publish(benchmark.exports[0], *benchmark.publish_flags, *benchmark.rollout_timeout)
    if cutovers > 2:
        cluster.rollback(second, *benchmark.rollout_timeout)
    time.sleep(3)


def full_run(benchmark: Benchmark, rate: int, flags: argparse.Namespace) -> tuple[Run, Verdict]:
    """Exits at a wrong answer: no rate is worth reporting then."""
    with benchmark.cluster() as cluster, benchmark.writes(cluster):
        spent = TimeSpent(cluster)
        with spent.watching() if flags.timeline else nullcontext():
            run = benchmark.run(
                cluster,
                rate,
                flags.seconds,
                during=lambda: roll_out_and_kill(benchmark, cluster, flags.cutovers, spent),
                sample=flags.sample * 501 // 500,  # A few may be refusals.
            )
    if flags.timeline:
        print(*spent.lines(run.load, benchmark.feed.kinds if benchmark.feed else None), sep="\n")
    say(f"run at {rate:,}/s {'sustained' if run.sustained else 'not sustained'}: {run}")
    if run.feed:
        say(str(run.feed))
    verdict = check_load(cluster, run.load, forks=True)
    say(str(verdict))
    if benchmark.mean_recall:
        right = set(verdict.broken) <= {"recall"} and verdict.recall()["mean"] >= benchmark.mean_recall
    else:
        right = verdict.passed
    if not right:
        raise SystemExit(1)
    return run, verdict


def search(
    benchmark: Benchmark, flags: argparse.Namespace, pace: Pace, in_time: int
) -> tuple[int, Run, Verdict]:
    """Returns the best run that was sustained, or else the last."""
    held, failed, rate = 0, 0, max(pace.lowest_rate, next_rate(0, in_time, pace.first_step_down))
    best = None
    while True:
        began = elapsed()
        last = rate, *full_run(benchmark, rate, flags)
        if last[1].sustained:
            held, best = rate, last
        else:
            failed = rate
        if settled(held, failed, pace.lowest_rate) or 2 * elapsed() - began > flags.budget * 60 - 20:
            return best or last
        rate = max(pace.lowest_rate, next_rate(held, failed, pace.step_up if held else pace.step_down))


def main() -> int:
    parser = argparse.ArgumentParser("bench/run", description=__doc__)
    add_flags(parser, feed=True)
    only = parser.add_mutually_exclusive_group()
    only.add_argument("--rate", type=int, help="make one full run at this rate, with no search")
    only.add_argument("--no-faults", action="store_true", help="make only the trials, which have no writes")
    parser.add_argument("--seconds", type=int, default=60, help="the least length of a full run")
    parser.add_argument("--cutovers", type=int, choices=(1, 2, 3), default=1, help="the third is a rollback")
    parser.add_argument("--sample", type=int, default=10_000, help="responses to check by brute force")
    parser.add_argument("--budget", type=float, default=12, help="minutes; no run starts that would pass it")
    parser.add_argument("--timeline", action="store_true", help="print where a full run's time goes")
    parser.add_argument("--prepare", action="store_true", help="only make the data and the indexes")
    flags = parser.parse_args()
    if flags.aged and not (flags.feed and flags.rate):
        parser.error("--aged needs --feed and --rate")
    benchmark = Benchmark(flags)
    if flags.prepare:
        return 0
    pace = FEED if flags.feed else PLAIN
    in_time, lines = (0, []) if flags.rate else without_faults(benchmark, pace)
    if flags.no_faults:
        print(f"\n{benchmark}", *lines, sep="\n")
        return 0
    if flags.rate:
        rate, run, verdict = flags.rate, *full_run(benchmark, flags.rate, flags)
    else:
        rate, run, verdict = search(benchmark, flags, pace, in_time)

    print(f"\n{benchmark}", *lines, sep="\n")
    print(f"{'sustained' if run.sustained else 'missed'} {rate:,} requests/s: {run}")
    print(f"us by role: {by_role(run)}", *filter(None, [run.feed]), verdict, sep="\n")
    print(f"sustained rate: {rate if run.sustained else 0} requests/s")
    print(f"CPU: {sum(run.cpu_us.values()):.1f} us a request")
    print(f"p99: {run.summary['p99_ms']:.2f} ms")
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
