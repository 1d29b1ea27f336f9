"""Find the highest rate that a local cluster sustains during a rollout with one replica killed.

Short trials find the neighbourhood. A rate counts only after a full run on a new cluster, in which
every 10 s window has 99% of its requests complete within 40 ms, and the checker finds nothing.
"""

import argparse
import re
import time
from contextlib import nullcontext

from harness.activity import Activity
from harness.benchmark import Benchmark, Run, add_flags, elapsed, say
from harness.checker import check_load
from harness.cluster import Cluster

FIRST_RATE, LOWEST_RATE = 40_000, 500
TRIAL_S = 5
PRECISION = 1.06  # The search ends when a rate that failed is at most this multiple of one that held.


def next_rate(held: int, failed: int, step: float) -> int:
    """Either is 0 while there is no such rate."""
    rate = (held * failed) ** 0.5 if held and failed else held * step or failed / step
    return int(float(f"{rate:.3g}"))


def settled(held: int, failed: int) -> bool:
    return 0 < failed <= max(held * PRECISION, LOWEST_RATE)


def estimate(benchmark: Benchmark) -> int:
    held, failed, rate = 0, 0, FIRST_RATE
    with benchmark.cluster() as cluster:
        while not settled(held, failed):
            run = benchmark.run(cluster, rate, TRIAL_S, sample=1)
            say(f"trial at {rate:,}/s {'held' if run.sustained else 'failed'}: {run}")
            held, failed = (rate, failed) if run.sustained else (held, rate)
            rate = next_rate(held, failed, 2)
    return max(held, LOWEST_RATE)


def roll_out_and_kill(benchmark: Benchmark, cluster: Cluster, cutovers: int, activity: Activity) -> None:
    time.sleep(2)
    activity.note("publish begins")
    rollout = cluster.start_publish(
        benchmark.exports[1], *benchmark.publish_flags, *benchmark.rollout_timeout
    )
    time.sleep(3)
    # Killing an idle one would show nothing.
    activity.note("a replica is killed")
    cluster.kill(max(cluster.nodes("replica"), key=lambda node: node.cpu_seconds()))
    second = rollout.generation()
    steps = re.findall(r"^(\w.*?) +\[#+\] 100% +in ([\d.]+ s)", rollout.result().stderr, re.MULTILINE)
    took = (rollout.publication.ended_ns - rollout.publication.started_ns) / 1e9
    say(f"  the rollout took {took:.0f} s: {', '.join(' '.join(step).lower() for step in steps)}")
    if cutovers > 1:
        cluster.publish(benchmark.exports[0], *benchmark.publish_flags, *benchmark.rollout_timeout)
    if cutovers > 2:
        cluster.rollback(second, *benchmark.rollout_timeout)
    time.sleep(3)


def full_run(benchmark: Benchmark, rate: int, flags: argparse.Namespace) -> Run:
    """Exits at a wrong answer: no rate is worth reporting then."""
    with benchmark.cluster() as cluster:
        activity = Activity(cluster)
        with activity.watching() if flags.timeline else nullcontext():
            run = benchmark.run(
                cluster,
                rate,
                flags.seconds,
                during=lambda: roll_out_and_kill(benchmark, cluster, flags.cutovers, activity),
                sample=flags.sample * 501 // 500,  # A few may be refusals.
            )
    if flags.timeline:
        print(*activity.lines(run.load.events()), sep="\n")
    say(f"run at {rate:,}/s {'sustained' if run.sustained else 'not sustained'}: {run}")
    verdict = check_load(cluster, run.load)
    say(str(verdict))
    if benchmark.mean_recall:
        right = set(verdict.broken) <= {"recall"} and verdict.recall()["mean"] >= benchmark.mean_recall
    else:
        right = verdict.passed
    if not right:
        raise SystemExit(1)
    return run


def search(benchmark: Benchmark, flags: argparse.Namespace) -> tuple[int, Run]:
    """Returns the best run that was sustained, or else the last."""
    held, failed, rate = 0, 0, next_rate(0, estimate(benchmark), 1.15)
    best = None
    while True:
        began = elapsed()
        run = full_run(benchmark, rate, flags)
        if run.sustained:
            held, best = rate, run
        else:
            failed = rate
        if settled(held, failed) or 2 * elapsed() - began > flags.budget * 60 - 20:
            return (held, best) if best else (rate, run)
        rate = next_rate(held, failed, 1.12 if held else 1.35)


def main() -> int:
    parser = argparse.ArgumentParser("bench/run", description=__doc__)
    add_flags(parser)
    parser.add_argument("--rate", type=int, help="make one full run at this rate, with no search")
    parser.add_argument("--seconds", type=int, default=60, help="the least length of a full run")
    parser.add_argument("--cutovers", type=int, choices=(1, 2, 3), default=1, help="the third is a rollback")
    parser.add_argument("--sample", type=int, default=10_000, help="responses to check by brute force")
    parser.add_argument("--budget", type=float, default=12, help="minutes; no run starts that would pass it")
    parser.add_argument("--timeline", action="store_true", help="print each second of a full run")
    parser.add_argument("--prepare", action="store_true", help="only make the data and the indexes")
    flags = parser.parse_args()
    benchmark = Benchmark(flags)
    if flags.prepare:
        return 0
    rate, run = (
        (flags.rate, full_run(benchmark, flags.rate, flags)) if flags.rate else search(benchmark, flags)
    )

    by_role = ", ".join(f"{role} {cpu:.1f}" for role, cpu in run.cpu_us.items())
    print(f"\n{benchmark}\nus by role: {by_role}; load generator {run.summary['generator_cpu_us']:.1f}")
    if not run.sustained:
        print(f"missed {rate:,} requests/s: {run}")
    print(f"sustained rate: {rate if run.sustained else 0} requests/s")
    print(f"CPU: {sum(run.cpu_us.values()):.1f} us a request")
    print(f"p99: {run.summary['p99_ms']:.2f} ms")
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
