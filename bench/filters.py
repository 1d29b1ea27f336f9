"""Measure what filters, caps and Bloom filters cost, or check them through a rollout and lost shards."""

import argparse
import json
from collections.abc import Iterable
from pathlib import Path

from harness.attribute_workload import Fields
from harness.benchmark import Benchmark, Run, add_flags, say
from harness.checker import check_load
from harness.cluster import Cluster
from harness.program import wait_until
from harness.record import read_events
from harness.seen_workload import with_seen
from harness.selection_workload import KINDS, SEEN, requests_of

USERS = 500
SETS = 8  # of replicas that hold the same shards, in a check
STEP = 1.2  # between two rates


def written(cluster: Cluster, requests: Iterable[Fields]) -> Path:
    path = cluster.directory / "requests.jsonl"
    path.write_text("".join(json.dumps(request) + "\n" for request in requests))
    return path


def near_peak(
    benchmark: Benchmark, cluster: Cluster, rate: float, seconds: int, flags: list[object]
) -> tuple[float, Run]:
    """The highest rate that is served. Spare time goes into shorter passes, so a lower one shows no cost."""
    served: tuple[float, Run] | None = None
    overloaded = False
    while not (served and overloaded):
        run = benchmark.run(cluster, round(rate), seconds, sample=50, flags=flags)
        if run.summary["refused"] > run.summary["sent"] / 100:
            overloaded, rate = True, rate / STEP
        else:
            served, rate = (rate, run), rate * STEP
    return served


def measure(benchmark: Benchmark, cluster: Cluster, flags: argparse.Namespace) -> None:
    for interface in flags.interfaces.split(","):
        plain_us, rate = 0.0, flags.rate
        for name in ["plain", *(flags.kinds or [*KINDS, "plain"])]:
            requests = requests_of(name, benchmark.exports[0], USERS, benchmark.seed)
            more: list[object] = ["--requests", written(cluster, requests)]
            more += [f"--{interface}"] * (interface != "stream")
            rate, run = near_peak(benchmark, cluster, rate, flags.seconds, more)
            check_load(cluster, run.load).require_pass()
            own_us = sum(run.cpu_us.values())
            plain_us = plain_us or own_us
            say(
                f"{interface}, {name}: {own_us / plain_us:.2f} of plain; {own_us:.0f} us, gateway "
                f"{run.cpu_us['gateway']:.0f}; {rate:,.0f} a second, p99 {run.summary['p99_ms']:.0f} ms"
            )


def check(benchmark: Benchmark, cluster: Cluster, flags: argparse.Namespace) -> None:
    """A quarter each: the first generation, the second, an eighth of the shards lost, and three eighths.

    On a dealt index the last takes strict rounds.
    """
    first, second = benchmark.exports
    requests = list(map(json.loads, first.filtered_requests.read_text().splitlines()))
    for number, user in enumerate([*with_seen(first, USERS, SEEN), *with_seen(second, USERS, SEEN)]):
        requests[number] = (requests[number] if number % 2 else {}) | user
    more = "--requests", written(cluster, requests), "--sample", 2 * flags.check
    load = benchmark.start_load(cluster, flags.rate, 3600, *more)
    cluster.wait_for_traffic(load)

    def answers() -> int:
        return int((read_events(load.record)["code"] == 0).sum())

    def answer_a_quarter() -> None:
        goal = answers() + flags.check / 4
        wait_until(lambda: answers() >= goal, "more answers", timeout=30 + 2 * flags.check / flags.rate)

    answer_a_quarter()
    cluster.publish(second)
    answer_a_quarter()
    sets = sorted({node.shards[0] for node in cluster.nodes("replica")})
    for lost in sets[:1], sets[1:3]:
        cluster.kill(*(node for shard in lost for node in cluster.nodes("replica", shard=shard)))
        answer_a_quarter()
    load.stop()
    say(str({name: load.summary()[name] for name in ("sent", "complete", "partial", "refusals")}))
    audits = (cluster.total("gateway", f"genpin_{name}_total") for name in ("audited", "answers_under_floor"))
    say("The gateways audited {:.0f} answers, and found {:.0f} under the floor.".format(*audits))
    cluster.down()
    say(str(check_load(cluster, load).require_pass()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser)
    parser.add_argument("kinds", nargs="*", help="as they are printed; by default all")
    parser.add_argument("--seconds", type=int, default=4)
    parser.add_argument("--rate", type=int, default=10_000, help="of a check, or the first that is timed")
    parser.add_argument("--interfaces", default="stream", help="of stream, unary and http, with commas")
    parser.add_argument(
        "--check", type=int, metavar="ANSWERS", help="check at least so many, and time nothing"
    )
    flags = parser.parse_args()
    if flags.check:
        flags.hosts = SETS * flags.replicas
    benchmark = Benchmark(flags, attributes=True)
    with benchmark.cluster() as cluster:
        (check if flags.check else measure)(benchmark, cluster, flags)


if __name__ == "__main__":
    main()
