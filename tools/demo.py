#!/usr/bin/env python3
"""Run a local cluster through a rollout and the loss of a replica under load, and check its answers."""

import argparse
import shutil
import time

from harness.checker import check_load
from harness.cluster import local_cluster
from harness.export import reference_export
from harness.program import ROOT, CommandError

OUT = ROOT / "out"


def step(text: str) -> None:
    print(f"\n== {text}", flush=True)


def demo(items: int, shards: int, replicas: int, rate: int) -> bool:
    step(f"Making two generations of {items:,} items, each a user tower and its item vectors")
    first, second = (reference_export(OUT / "data", items, number, requests=20_000) for number in (1, 2))
    shutil.rmtree(OUT / "demo", ignore_errors=True)

    step(f"Starting etcd, two controllers, a gateway, and {shards} shards of {replicas} replicas")
    with local_cluster(OUT / "demo", shards, replicas) as cluster:
        print(f"The status page is at http://{cluster.nodes('controller')[0].http}/")
        step("Building both indexes, and publishing the first generation")
        cluster.index(second)
        print(f"Generation {cluster.publish(first)} is acknowledged")

        history = ",".join(map(str, first.first_requests(1)[0]["item_ids"][-3:]))
        step(f"genpin query --history {history} --count 5")
        print(cluster.run("query", "--history", history, "--count", 5).stdout, end="")

        step(f"Publishing the second generation under {rate:,} requests a second")
        load = cluster.start_load(first, rate, 3600)
        cluster.wait_for_traffic(load)
        print(f"Generation {cluster.publish(second)} is acknowledged")

        victim = cluster.nodes("replica")[0]
        step(f"Killing {victim.name}, which holds shard {victim.shard}")
        cluster.kill(victim)
        time.sleep(3)
        load.stop()
        report = "{sent:,} sent: {complete:,} complete, {partial:,} partial, {refused:,} refused"
        print(
            report.format_map(
                {name: int(load.summary()[name]) for name in ("sent", "complete", "partial", "refused")}
            )
        )
        print("p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f} ms".format_map(load.summary()))

    step("Checking the client's record")
    verdict = check_load(cluster, load)
    print(verdict)
    return verdict.passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--full", action="store_true", help="2M items on 64 shards of 3 replicas")
    args = parser.parse_args()
    try:
        return 0 if (demo(2_000_000, 64, 3, 5_000) if args.full else demo(100_000, 8, 2, 500)) else 1
    except CommandError as error:
        raise SystemExit(str(error)) from None


if __name__ == "__main__":
    raise SystemExit(main())
