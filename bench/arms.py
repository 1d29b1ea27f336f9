#!/usr/bin/env python3
"""What a small canary, or a small arm of a route, costs each request. The cases take turns on one cluster."""

import argparse
import tempfile
from pathlib import Path

from harness.checker import check_load
from harness.cluster import Cluster, local_cluster
from harness.export import Export, reference_export


def measure(cluster: Cluster, export: Export, case: str, args: argparse.Namespace, *flags: object) -> None:
    for rate in args.rates:
        before = cluster.cpu_seconds()
        load = cluster.start_load(
            export, rate, args.seconds, "--routing-keys", 10**6, "--sample", 300, *flags
        )
        summary, after = load.summary(), cluster.cpu_seconds()
        gateway, replica = (
            1e6 * (after[role] - before[role]) / summary["sent"] for role in ("gateway", "replica")
        )
        generations = load.events()["generation"]
        print(
            f"{case:7} {rate:6}/s: gateway {gateway:4.0f} us, replicas {replica:5.0f} us, "
            f"p50 {summary['p50_ms']:.1f} ms, p99 {summary['p99_ms']:.1f} ms, {summary['refused']} refused, "
            f"{(generations == generations.max()).mean():.2%} from the newest",
            flush=True,
        )
        check_load(cluster, load).require_pass()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, required=True, help="where exports are cached")
    parser.add_argument("--items", type=int, default=2_000_000)
    parser.add_argument("--shards", type=int, default=16)
    parser.add_argument("--percent", type=float, default=5)
    parser.add_argument("--rates", type=int, nargs="+", default=[1000, 4000])
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--turns", type=int, default=3)
    args = parser.parse_args()
    first, second = (reference_export(args.data, args.items, run, requests=5_000) for run in (1, 2))
    with (
        tempfile.TemporaryDirectory() as scratch,
        local_cluster(Path(scratch), args.shards, 1, "--gateways", 1, hosts=1) as cluster,
    ):
        serving = cluster.publish(first)
        measure(cluster, first, "alone", args)
        cluster.run("model create", "exp")
        cluster.publish(second, "--model", "exp")
        cluster.route("feed", default=100 - args.percent, exp=args.percent)
        for _ in range(args.turns):
            measure(cluster, first, "idle", args)
            measure(cluster, first, "arm", args, "--model", "feed")
        cluster.publish(second, "--canary", args.percent)
        for _ in range(args.turns):
            measure(cluster, first, "canary", args)
        print(cluster.run("status").stdout)
        cluster.rollback(serving)


if __name__ == "__main__":
    main()
