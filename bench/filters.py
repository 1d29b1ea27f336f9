"""Measure what each kind of request costs, or check them through writes, a rollout and lost shards."""

import argparse
import json
from collections.abc import Iterable
from pathlib import Path
from statistics import median

from harness.attribute_workload import Fields
from harness.benchmark import OVERLOAD, Benchmark, add_flags, say
from harness.checker import check_load
from harness.cluster import Cluster
from harness.program import wait_until
from harness.record import read_events
from harness.seen_workload import with_seen
from harness.selection_workload import KINDS, SEEN, requests_of

USERS = 500
SETS = 8  # of replicas that hold the same shards, in a check


def written(cluster: Cluster, name: str, requests: Iterable[Fields]) -> Path:
    path = cluster.directory / f"{name}.jsonl"
    path.write_text("".join(json.dumps(request) + "\n" for request in requests))
    return path


class Peak:
    """One kind of traffic under slight overload."""

    def __init__(self, benchmark: Benchmark, cluster: Cluster, kind: str, seconds: int, rate: float) -> None:
        self._benchmark, self._cluster, self._seconds = benchmark, cluster, seconds
        assert benchmark.feed
        self._requests = written(cluster, kind, requests_of(kind, benchmark.feed, USERS))
        self.rate = rate  # of the answers in the last run
        self.gateway_us = 0.0  # for each of those

    def cpu_us(self, interface: str) -> float:
        """For each answer, on all nodes."""
        flags = ["--requests", self._requests, "--vary", *[f"--{interface}"] * (interface != "stream")]
        run = self._benchmark.peak(self._cluster, self.rate, self._seconds, flags)
        check_load(self._cluster, run.load).require_pass()
        self.rate, self.gateway_us = run.answers_a_second, run.cpu_us["gateway"]
        return sum(run.cpu_us.values())


def measure(benchmark: Benchmark, cluster: Cluster, flags: argparse.Namespace) -> None:
    plain = Peak(benchmark, cluster, "plain", flags.seconds, flags.rate)
    plain.cpu_us("stream")
    say(f"plain: {plain.rate:,.0f} a second, {plain.gateway_us:.0f} us at the gateway")
    for kind in flags.kinds or KINDS:
        own = Peak(benchmark, cluster, kind, flags.seconds, plain.rate / OVERLOAD**2)
        for interface in flags.interfaces.split(","):
            turns = [(plain.cpu_us(interface), own.cpu_us(interface)) for _ in range(flags.turns)]
            ratios = [own_us / plain_us for plain_us, own_us in turns]
            say(
                f"{interface}, {kind}: {median(ratios):.2f} times ({min(ratios):.2f} to {max(ratios):.2f}) "
                f"{median(plain_us for plain_us, _ in turns):.0f} us; {own.rate:,.0f} a second, "
                f"{own.gateway_us:.0f} us at the gateway"
            )


def check(benchmark: Benchmark, cluster: Cluster, flags: argparse.Namespace) -> None:
    """A quarter each: the first generation, the second, an eighth of the shards lost, and three eighths.

    On a dealt index the last takes strict rounds.
    """
    assert benchmark.feed
    first, second = benchmark.feed.plain_exports
    requests = list(map(json.loads, first.filtered_requests.read_text().splitlines()))
    for number, user in enumerate([*with_seen(first, USERS, SEEN), *with_seen(second, USERS, SEEN)]):
        requests[number] = (requests[number] if number % 2 else {}) | user
    mixed = written(cluster, "mixed", requests)
    with mixed.open("a") as file, benchmark.feed.requests.open() as feeds:
        file.writelines(feeds)
    more = "--requests", mixed, "--vary", "--sample", 2 * flags.check
    load = benchmark.start_load(cluster, flags.rate, 3600, *more)
    cluster.wait_for_traffic(load)

    def answers() -> int:
        return int((read_events(load.record)["code"] == 0).sum())

    def answer_a_quarter() -> None:
        goal = answers() + flags.check / 4
        wait_until(lambda: answers() >= goal, "more answers", timeout=30 + 2 * flags.check / flags.rate)

    with benchmark.writes(cluster):  # They end first, since a change waits for a replica of every shard.
        answer_a_quarter()
        cluster.publish(benchmark.exports[1])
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
    say(str(check_load(cluster, load, forks=True).require_pass()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser, feed=True)
    parser.set_defaults(feed=True)
    parser.add_argument(
        "kinds", nargs="*", choices=KINDS, metavar="kind", help=f"of {', '.join(KINDS)}; by default all"
    )
    parser.add_argument("--turns", type=int, default=3, help="of each kind, each after one of plain requests")
    parser.add_argument("--seconds", type=int, default=4)
    parser.add_argument("--rate", type=int, default=2_000, help="of a check, or the first that is timed")
    parser.add_argument("--interfaces", default="stream", help="of stream, unary and http, with commas")
    parser.add_argument(
        "--check", type=int, metavar="ANSWERS", help="check at least so many, and time nothing"
    )
    flags = parser.parse_args()
    if flags.check:
        flags.hosts = SETS * flags.replicas
    benchmark = Benchmark(flags)
    with benchmark.cluster() as cluster:
        (check if flags.check else measure)(benchmark, cluster, flags)


if __name__ == "__main__":
    main()
